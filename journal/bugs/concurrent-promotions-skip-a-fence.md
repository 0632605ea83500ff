# A promotion could rely on its fence after another one had reopened the branch

**Found by** the simulation, in seed 94,412. It was not reproduced on a cluster.

**Symptom.** A promotion closed and fenced a branch. A second one renamed that branch, and a third closed it again. The
first could then exchange the names while a writer from in between still held a lease.

**Cause.** Its check assumed that only a recorded fence reopens a branch.

**Fix.** The branch's list of previous names must be unchanged too. That list only grows until a fence is recorded.

**Cost.** Such a promotion closes and fences again.

**Test.** `branch_that_other_promotions_rename_and_close_has_not_stayed_closed`.
