# One URL committed to two branches after an interrupted promotion

**Found by** an independent model that tested the clients.

**Symptom.** The controller died just after the catalog write of `promote --skip-sequences`. Until the next maintenance job,
one proxy sent new connections to the promoted branch and another to the replaced one, and both acknowledged commits.

**Cause.** A route lookup fenced only while `is_promotion_pending` was set, and that flag's only job is the sequences.

**Fix.** A lookup by name first fences every branch that still reserves the name. Keeping the flag set was rejected,
because another controller would then merge the sequences that the user asked to skip.

**Cost.** Until the fence is recorded, a lookup repeats it, and fails without the replaced branch's log quorum.

**Test.** `route_to_a_promoted_branch_follows_the_fence_of_the_replaced_one`.
