# A completed cancel request hit the next statement

**Found by** an independent model that tested the clients.

**Symptom.** After a short loss of the log quorum, statements that nobody had cancelled failed with 57014.

**Cause.** The backend that reads the cancel packet waited for the read lease, while the proxy reported completion after 2 s.

**Fix.** A cancel packet needs no lease.

**Cost.** None.

**Test.** `cancel_request_needs_neither_a_log_quorum_nor_the_object_store`.
