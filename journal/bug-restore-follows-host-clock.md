# A restore was off by the error of the compute host's clock

**Found by** the restore check of the fleet benchmark ([fleet-scale.md](fleet-scale.md)), and listed as a bug by an
independent model that compared the documents with the requirements.

**Symptom.** With a host's clock 300 ms ahead, a copy lacked commits that were acknowledged before its time. With
the clock 300 ms behind, it held commits that were sent after it, which can be the mistake that it should precede.

**Cause.** PostgreSQL stamps a commit with the host's clock, and a writer ran with any error below 500 ms.

**Fix.** Each lease grant bounds the difference between the two clocks. If every member that granted the lease proves an
error of 5 ms, commits wait for its upper bound: before the stamp if the host is behind, before the reply if it is ahead.
A time from `now()` or `history` stays exact, because the stamp itself does not change.

**Rejected.** Correcting the stamp: `now()` and the stamps would disagree. A lower limit than 500 ms: hosts would stop
instead of slowing, and a smaller error would remain. Waiting for the median member at any error: among equally
good clocks that delays every commit, and the median is hardly closer to the user's clock than the host is.

**What no fix can remove.** The cluster never reads the clock on which a user chose the time. If all of its clocks are
shifted alike, every message is the same as in a run that took place that much later.

**Cost.** Two loads from shared memory per commit while the clocks agree. On a host with a wrong clock, each commit takes
longer by the error, and holds its row locks meanwhile if the clock is behind. The host logs a warning.

**Tests.** `failover/host_clock.rs`, and `keeps_a_proven_error_until_a_sample_refutes_it`.
