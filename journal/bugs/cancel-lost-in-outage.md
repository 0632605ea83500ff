# Cancel requests were dropped during an outage of the object store

**Found by** an independent model that tested the clients.

**Symptom.** A statement on a recently added compute host could not be cancelled.

**Cause.** The proxy sent the request only to the hosts of its last listing.

**Fix.** It also sends it, at once, to every host that has admitted one of its clients.

**Cost.** None.

**Test.** `cancel_request_needs_neither_a_log_quorum_nor_the_object_store`.
