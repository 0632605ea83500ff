# A promotion that the object store applied late left one URL on two branches

**Found by** two independent models, which tested the core and the operator's tools.

**Symptom.** `branch promote` failed as `unavailable`, and its catalog write took effect 25 to 50 s later. The proxy's cached route
kept reaching the replaced branch, so a restore of `main` had none of the 90 commits acknowledged since. A deleted branch also kept committing.

**Cause.** The job that fences after an interrupted request is stored before the write, and runs 10 to 20 s later. It found nothing to do, and was removed.

**Fix.** Each maintenance job rewrites the tenant's record before it is removed, and completes the work in the result. An earlier
compare-and-swap has then either taken effect, or never will. That also covers moves, failovers and expiries.

**Rejected.** A longer delay: the store's has no bound. A new job after an unconfirmed write: the controller may have crashed, or the store be down.
Reading the record of every running compute periodically: a request for each active tenant, for ever.

**Not covered.** A controller that pauses between storing the job and starting the write until the job has run, and then also fails before its own fence.

**Cost.** One write of the tenant's record for each maintenance job.

**Test.** `late_promotion_or_deletion_leaves_no_writer_on_the_previous_branch`.
