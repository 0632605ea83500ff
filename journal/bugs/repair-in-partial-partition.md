# Repair took the quorum from writers in a partial partition

Found by an independent model that tested the core on three zones.

**Symptom.** The link between two zones failed, and the third reached both. After 30 s, one side's commits stalled until the link returned.

**Cause.** The controller on the other side judged by its own pings, and replaced the healthy member that those writers needed.

**Fix.** Compute hosts report the log disks that they reach. While one that the controller reaches does, a silent log node's repair delay does not run.
The existing list of unreachable nodes was not used, because a host also omits a node that it has never listed.

**Cost.** Until the link returns, the writers on both sides store two copies, and repair stays pending. One optional field in the reply to a ping.

**Test.** `repair_delay_of_a_log_node_runs_only_while_no_compute_host_reaches_it`.
