# A fence that had failed in a partition was repeated up to two minutes later

**Found by** an independent model that tested the core.

**Symptom.** The controllers lost most log nodes for 45 s during a promotion. On the healed cluster, a session committed to the replaced branch for another minute.

**Cause.** A maintenance job treated a failed fence like a failed cleanup, and stored the next job 60 to 120 s later.

**Fix.** A promotion now [fences first](unconfirmed-promotion-loses-commits.md), which ends the loss. For deletions, expiries and moves, a job that leaves a fence pending stores the next one 3 to 6 s later.

**Rejected.** Keeping the job due: one log without a quorum would then stop its tenant's cleanup.

**Cost.** While a fence fails, its tenant's record is rewritten about every 10 s.

**Test.** `job_whose_fence_has_failed_is_due_again_within_seconds`.
