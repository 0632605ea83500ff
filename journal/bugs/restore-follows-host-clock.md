# A restore was off by the error of the compute host's clock

**Found by** the restore check of the fleet benchmark ([fleet-scale.md](../fleet-scale.md)), and listed as a bug by an
independent model that compared the documents with the design goals.

**Symptom.** With a host's clock 300 ms ahead, a copy lacked commits that were acknowledged before its time. With
the clock 300 ms behind, it held commits that were sent after it, which can be the mistake that it should precede.

**Cause.** PostgreSQL stamps a commit with the host's clock, and a writer ran with any error below 500 ms.

**Fix.** Each lease grant bounds the difference between the two clocks. If two members prove an
error of 5 ms, commits wait for its upper bound: before the stamp if the host is behind, before they are visible if it is ahead.
A time from `now()` or `history` stays exact, because the stamp itself does not change.

**Three faults of the first version**, found by two independent models that tested the core. It took the smallest error that a member reported, so a log
node on the host's wrong clock hid it. It missed a step below 100 ms until the next grant: the error is now kept relative to `CLOCK_BOOTTIME`.
And it delayed only the reply, so another session could read a row before the time at which a restore has it.

**Three faults of the second version**, found by an independent model that tested clients. After a step back, a commit was acknowledged while an earlier record's
timestamp was still in the future, and a restore ends before that record: each commit now also waits for the earlier ones' lead. The lag was not read again after its wait. And after an idle second the third member's
sample counted as outdated, so one wrong log node delayed commits.

**Rejected.** Correcting the stamp: `now()` and the stamps would disagree. A lower limit than 500 ms: hosts would stop
instead of slowing, and a smaller error would remain. Waiting for the median member at any error: among equally
good clocks that delays every commit, and the median is hardly closer to the user's clock than the host is.

**What no fix can remove.** The cluster never reads the clock on which a user chose the time. If all of its clocks are
shifted alike, every message is the same as in a run that took place that much later.

**Cost.** Ten clock reads per commit while the clocks agree. While one log node is down, a wrong clock on another delays commits too. On a host with a wrong clock, each commit takes
longer by the error, and holds its row locks meanwhile. The host logs a warning.

**Tests.** `failover/host_clock.rs`, and `keeps_a_proven_error_until_a_sample_refutes_it`.
