# `compute statistics` waited for a host that its compute had left

**Found by** an independent model.

**How it showed.** With the compute's host paused, the command failed after 30 s, although the compute ran on another host within a second.

**Cause.** [The wait for a paused node](commands-fail-during-a-pause.md) watched only that node here, and never read the tenant's record again.
The hand-over of `compute move` and of a drain, and the start on a move's target, waited in the same way.

**Fix.** These waits also end once the record gives the branch another host. The statistics then ask that host. A hand-over continues as it did
after 30 s, and a move whose target has lost the compute fails at once.

**Rejected.** `run_with_failover` would have been shorter, but a read of the statistics could then fence a compute and end its sessions.

**Test.** `statistics_follow_a_compute_that_leaves_its_paused_host`. The moves share its wait, and have no test of their own for this.
