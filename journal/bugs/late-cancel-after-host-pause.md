# A completed cancel request reached the next statement

**Found by** an independent model that tested the clients.

**Symptom.** After a pause of the compute host for 3 s, a statement that nobody had cancelled failed with 57014, in 20 of 32 rounds.

**Cause.** The proxy closed the cancel connection after 2 s, which a client takes as completion. The request stayed in the host's socket, and the host forwarded it when it resumed.

**Fix.** The proxy sends the request only to a host that has just answered a ping. While no host has accepted it, the proxy waits for up to 10 s.

**Rejected.** A deadline in the request needs synchronized clocks. Waiting without a limit would block psql, which cancels inside a signal handler.

**Limit.** A pause of over 10 s that starts between the ping and the request still delivers it late.

**Cost.** One more round trip for each cancel request. One for a session that has ended takes 10 s while a host is silent.

**Test.** `completed_cancel_request_reaches_no_later_statement_after_a_pause_of_the_host`.
