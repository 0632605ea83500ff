# The check of standbys, successors and the new caches

## Problem

Since the [release check](release-check.md), failover, the lease, eviction, prefetch, the page node's caches, compaction
and passwords have changed. A model that wrote none of that checked recorded client histories while nodes failed.
No run violated a promise. Two partitions stalled commits for longer than necessary; see [Findings](#findings).

## Promises

| Promise of the design goals or of `docs/guarantees.md` | Rule of `bunting fault-test` | Check on the dense tenant |
|---|---|---|
| An acknowledged or observed commit survives | `Durability` | The head has each acknowledged payment once |
| No partial transaction; indexes agree with tables | `Atomicity` | Balances equal sums of payments, by index and by scan |
| No acknowledgement without a log quorum | `Quorum` | |
| A read sees every earlier commit | `FreshReads` | Each update returns the balance in its writer's model |
| A copy is the exact prefix, and never changes its source | `ExactCopies`, `Independence` | Each restore has the payments of its instant, within 100 ms |
| An unreachable time is refused | `Refusals` | |
| Recovery needs no operator | `Recovery` | Gaps between commits |
| Promotions, undeletion, branch passwords and history | `Routing`, `Undeletion`, `Passwords`, `History` | |
| An evicted page keeps its transaction's command IDs | | Four cursors, opened between scattered updates and savepoints, return their own sums |
| A repeated undo reverses each row once | | The table's digest equals that before the delete |

## Scenarios

Release builds, `--tenants 10 --rate 1000`. Each row was divided over up to six 8-core virtual machines.
"Standbys" is `BUNTING_STANDBY_SIZE_MIN=0B`.

| Commit | Run | Acknowledged commits | Reads | Copies | Compute restarts |
|---|---|---|---|---|---|
| `eae32e1` | All 38 scenarios | 450,545 | 298,049 | 1,677 | 850 |
| `eae32e1` | All, with standbys, relaying and a compaction checkpoint every 10 ms | 385,867 | 258,432 | 1,665 | 842 |
| `eae32e1` | The same with continuous eviction | 511,844 | 456,902 | 1,589 | 821 |
| `eae32e1` | `--rounds 0 --restarts 1000` twice, with standbys | 194,043 | 157,735 | 930 | 2,316 |
| `eae32e1` to `fd6bc0f` | `split-shards`, then 3 to 7 scenarios, four times; standbys, continuous eviction and a page node read rate of 50 | 222,063 | 176,834 | 657 | 427 |
| `6c0095f` | Ten scenarios of moves, takeovers and overlapping faults, 3 to 5 rounds, with standbys | 454,992 | 309,185 | 1,407 | 1,090 |
| `fd6bc0f`, first fixes | All | 461,404 | 301,888 | 1,711 | 845 |
| `b4de505`, second fixes | All | 483,339 | 318,702 | 1,830 | 890 |
| `b4de505`, final fixes | All | 487,587 | 319,473 | 1,780 | 961 |

Continuous eviction saturated the machines: `delay-flushes` took over five minutes, and looked like a hang at first.

## Separate machines

Eleven virtual machines of 2 to 8 cores, at least 3 ms apart: three log nodes, two page nodes, two compute hosts, two
with a controller and a relaying proxy, the object store and the clients. Every compute with clients had a successor.
`bunting bench dense --running` loaded 2 GB, and 16 scripted writers then committed 250 to 800 times a second. Beside
them ran `fault-test --observe` with 3 tenants. The scripts are not in the repository.

| Run | Faults | Dense commits | Exact restores | Exact undos of 10,000 rows | Observer's commits |
|---|---|---|---|---|---|
| 1, `eae32e1` | Power loss and partitions of page nodes and compute hosts, one-way too | 116,899 | 15 | 4, three of them interrupted | 87,569 |
| 2, `6c0095f` | The same for log nodes and controllers; power loss on all nine nodes; splits; no object store; a drain | 88,106 | 10 | | 58,084 |
| 3, first fixes | Two quorum outages, two splits, and power loss of three roles after a shard split | 39,834 | 6 | 1 | 52,371 |
| 4, final fixes | Three splits | 40,387 | Only the head | | |

Run 1's observer never reached its final reads and `verify`: its administrator waits for up to 1.5 retention windows,
and the window was an hour by mistake. Its record was checked as far as it went. The benchmark's phase `undo` refuses
a cluster that is not local; its phases `commits` and `warm-reads` passed their checks.

| Fault | Gap in the dense tenant's commits |
|---|---|
| A page node's power loss, with resets or silent | None above 0.3 s, in three trials. After the silent one, the rate halved for the 18 s until the next fault |
| The compute host's power loss | 0.70, 0.78 (silent) and 0.84 s |
| Both page nodes without power for 3 s | 3.8 s |
| All nine nodes without power for about 7 s | 10.3 s |
| The compute host and the object store cut off | 1.5 s |
| The compute host cut off from both page nodes | 3.2 and 3.4 s |

## Findings

**A quorum outage of 7 s stopped commits for 14.0 s.** A log stream counted each write to its socket as progress, and
lease renewals always fit the send buffer. So the stream outlived its response timeout, and waited for TCP's next
retransmission. Now only a reply or the continuation of a blocked write counts. The gaps were then 7.4 and 7.5 s.

**In a 10 s split with a controller on each side, the two took the compute from each other.** Both reached the object
store. The compute with the log quorum was killed three times, and commits stopped for 9.8 s in sum.

| A controller does not fail a branch over if its log quorum and another controller | Result |
|---|---|
| Are down | One wrong move remained, because the log nodes' ping timeouts were longer than the compute host's |
| Are not `is_answering` | A wrong guess: that flag changes together with `is_down` |
| **Have missed their latest ping** | Chosen. The minority side moved no compute in three splits |

The condition on another controller keeps failover working when all controllers are cut off from the log nodes.

## What remains

- The gaps in those three splits were 4.1, 13.5 and 2.0 s. In the longest, the compute kept running and no session
  ended. That fits sessions which the minority's proxy relayed, and which waited for TCP's retransmission. A proxy
  that was cut off one way for 8 s gave 14.9 s. A proxy does not close a session whose compute is merely unreachable.
- When a split heals, the minority's controller can see the log nodes 0.3 s before the compute host. Sessions ended once
  more at that moment in at least two of the five splits after the first fix. Its maintenance can also move shards during the split.
- Not checked: more than 2 GB or about 1,000 commits a second, power loss of the object store, and a real reboot.
