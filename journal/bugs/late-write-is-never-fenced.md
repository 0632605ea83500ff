# A promotion that the object store applied late left one URL on two branches

**Found by** two independent models, which tested the core and the operator's tools.

**Symptom.** `branch promote` failed as `unavailable`, and its catalog write took effect 25 to 50 s later. The proxy's cached route
kept reaching the replaced branch, so a restore of `main` had none of the 90 commits acknowledged since. A deleted branch also kept committing.

**Cause.** The job that fences after an interrupted request is stored before the write, and runs 10 to 20 s later. It found nothing to do, and was removed.

**Fix.** Each maintenance job rewrites the tenant's record before it is removed, and completes the work in the result. An earlier
compare-and-swap has then either taken effect, or never will. That also covers moves, failovers and expiries.

**Rejected.** A longer delay: the store's has no bound. A new job after an unconfirmed write: the controller may have crashed, or the store be down.
Reading the record of every running compute periodically: a request for each active tenant, for ever.

**That was incomplete**, as a third such model showed. If storing the job took 21 s, it ran at once, and the request repeated its change on the rewritten record.
A promotion or a branch's deletion now starts no attempt once its job is due, and stores a later job if the first was slow.
And if the job's own write failed, it was repeated only 60 to 120 s later. It now stays due.

**Cost.** One write of the tenant's record for each maintenance job. If a write takes over 3 s, those two commands need one more.

**Tests.** `failover/late_writes.rs`.
