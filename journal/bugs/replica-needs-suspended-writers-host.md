# A replica does not start without its suspended writer's host (open)

**Found by** an independent model that checked the fix which keeps a replica from showing a commit before the writer. 0.2.0 does not have the bug.

**Symptom.** The writer is cleanly suspended, its host is down, and the object store has an outage. No replica started for 30 s, on 15 and 18. 0.2.0 answered in 0.2 s.

**Cause.** A replica's start needs a confirmation from the writer's host, or a new writer, which needs a catalog write. That also applies after a clean stop.

**Not fixed,** and without a test yet. The fix stays, because the bug that it removed gave wrong answers, and this one needs two faults and costs only time.
