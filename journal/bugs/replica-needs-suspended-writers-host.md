# A replica did not start without its suspended writer's host

**Found by** an independent model that checked the fix which keeps a replica from showing a commit before the writer. 0.2.0 does not have the bug.

**Symptom.** The writer is cleanly suspended, its host is down, and the object store has an outage. No replica started for 30 s, on 15 and 18. 0.2.0 answered in 0.2 s.

**Cause.** A replica's start needs a confirmation from the writer's host, or a new writer, which needs a catalog write. That also applies after a clean stop.

**Fix.** The log itself proves a clean stop: its last record is a shutdown checkpoint, which the boot state shows. That record's writer has either no session left, or has started with all earlier log.
The replica still needs a round that shows no earlier term's lease.

**Cost.** None: it replaces a request to the host. After a crash, a replica needs that host or a new writer, as before.

**Test.** `a_replica_starts_without_the_object_store_and_the_host_of_a_suspended_writer`.
