# Controllers that reached only some nodes ended sessions and blocked repair

**Found by** independent models that tested partitions between zones. The model that fixed node health found the third case by reading.

| Symptom | Cause | Fix |
|---|---|---|
| With the link between two zones cut, computes moved 33 times in 40 s | Each controller chose the same host again, which the other could not reach | A branch that has gone to a host which was down ever since this controller's last move shows that the move was undone. The next target is in another zone, or is another host |
| Sessions ended when a partition healed | The minority's controller reached the log nodes before the compute host | It counts as the minority until those nodes have answered 15 pings |
| No log was repaired | The controller that runs repair lacked the log nodes, and answered its peers | It reports that, and counts as down beside a peer that has them |

After the first fix, eight computes moved 0 to 3 times, and each committed 45 transactions of 2 s in 30 s (one run).

[A later fix](alternating-failovers.md) ends the moves if no host is reachable for both controllers.

**Cost.** A failover can take 3 s longer just after two of the branch's log nodes and a controller were silent. Pings have one more optional field.

**Tests.** The three in `failover/partitioned_controllers.rs`; each failed without its fix.
