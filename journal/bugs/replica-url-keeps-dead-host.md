# The replica URL kept a dead host during an outage of the object store

**Found by** an independent model.

**Symptom.** A client that reconnected within a second of each failure never reached another host.

**Cause.** After a failure, the proxy asked only for a grant from a current record, and then stored its old grant as new.

**Fix.** If no controller can read the record, the proxy asks for a grant from a cached one. The replica checks every grant against the log, so that is safe. Keeping the old grant's age would have helped only the next connection.

**Cost.** One more call for each failed attempt during an outage.

**Test.** `the_replica_url_leaves_a_dead_host_without_the_object_store`.
