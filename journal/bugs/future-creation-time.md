# A restore lacked commits of a branch whose creation time was in the future

**Found by** the simulation, in one seed of about 49,000, and then reproduced on a cluster.

**Symptom.** A branch was created while the controller and one log node were 10 minutes ahead and another log node was
down. After the clocks were corrected, it took a commit and lost its log quorum. A restore to an instant after that
commit succeeded, without the commit.

**Cause.** Without a log quorum, every instant up to the branch's `created_at` counted as archived, because a writer
waits for that time. But it waits for 1 s at most, and nothing confirmed `created_at`. A tenant's creation time had the
same fault, and no instant before it is ever restorable.

**Fix.** The bound is the later of the last commit before the branch point and the tenant's creation time. Two log
nodes must confirm that time before the tenant is created. Stored branches with a wrong `created_at` need no repair.

The first guess blamed the 3 s jumps of a log node's clock in that seed, which played no part. Confirming each branch's
creation time was rejected, because an archived instant must be restorable without log nodes. So was a writer that
always waits, which would close stored branches until their `created_at`.

**Cost.** `tenant create` takes one more round trip, and is `unavailable` without two log nodes. While a branch has neither a log quorum nor an
archived commit of its own, the instants between its branch point's last commit and its creation are refused.

**Tests.** `future_creation_time_makes_no_unarchived_instant_restorable`, `passes_the_seed_with_a_future_creation_time`.
