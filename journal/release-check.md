# The release check

## Problem

The [fault test](fault-test.md) checked the table of promises in `docs/guarantees.md`, and passed. The
requirements, the README and the other pages promise more. A model that wrote none of the service listed
those promises, and added a recorded check for the ones that a failing node is most likely to break.

## Promises

A capitalized name is a rule of `bunting fault-test`, checked in every run below. A path is a file of
integration tests under `crates/bunting/tests/`. The service's authors wrote those; this check matched them
to promises by their names, and did not run them. The trials are described [below](#trials).

| Promise | Made in | Checked by |
|---|---|---|
| An acknowledged commit survives the loss of one log node, the page service and compute, even if unarchived | Requirements, guarantees | `Durability` |
| It survives power loss on all nodes, and `synchronous_commit = off` | guarantees | `Durability`; power loss only on separate machines |
| A commit that was read is as durable | guarantees | `Durability` |
| An empty, old or damaged log disk loses nothing | guarantees | `Durability` in `*-log-disk*` and `roll-back-election` |
| The archive has no gap after failed, lost or late uploads | Requirements | `ExactCopies` in `disturb-object-store`, and the final `bunting verify` |
| A paused writer that returns neither commits nor answers | Requirements, guarantees | `Durability`, `FreshReads` |
| No acknowledgement with fewer than two log nodes | Requirements, guarantees | `Quorum` |
| A read sees every earlier commit | Requirements, guarantees | `FreshReads` |
| No partial transaction; indexes agree with tables | Requirements, guarantees | `Atomicity` |
| A restore is exactly the prefix before T, and a branch starts at its parent's head | Requirements, README, guarantees | `ExactCopies` |
| Copies never change their source, and outlive its deletion, compaction and cleanup | Requirements, guarantees | `Independence`, `ExactCopies` |
| An unreachable time is refused with a restorable nearest instant | Requirements, guarantees, cli | `Refusals` |
| Recovery and repair need no operator; commits continue in an object-store outage | guarantees, operations | `Recovery` |
| All this holds through 2,000 compute restarts | Requirements | Every rule, with `--restarts` |
| After a promotion the URL reaches only the promoted branch, both writers are revoked, and the expiry is gone | recovery | `Routing`; trial 1 |
| The replaced branch stays whole, and a promotion can be undone | recovery | `Durability`, `Independence`, `Routing` |
| A promotion whose controller dies is fenced later | recovery | `Recovery` and `Routing` in `interrupt-promotion` |
| A promotion without a quorum changes nothing | recovery | `recovery/branches.rs` |
| A deleted branch is recoverable for the retention window, with its commits and past instants | recovery, cli | `Undeletion`, `Durability`, `ExactCopies`; trial 2 |
| A branch expires, and not early | recovery | `Recovery`, `Routing` |
| A reused name reaches only the new branch or tenant | Implied by cli | `recovery/branches.rs`, `service/rest_api.rs` |
| After a rotation only the new password works, on copies too | security | `Passwords` |
| A repeated request changes nothing | cli | `Routing` and `Passwords` in `repeat-operations`; `service/two_controllers.rs` |
| History lists the schema changes of a branch's lineage, each with the instant before it | recovery | `History`, for `create view`; trial 4; other events and row counts in `recovery/history.rs` |
| `node remove` releases the branches that wait for a destroyed log node | guarantees, operations | Every rule, in `remove-log-node` and on separate machines |
| Draining, rebalancing, splitting, restarting and moves by load lose nothing | operations | Every rule, in `drain-log-nodes`, `retire-nodes`, `split-shards`, `restart-each-node` and `move-by-load` |
| Planned maintenance fails no commit; a running compute is not moved; logs span three zones | operations | `failover/maintenance.rs`, `service/fleet.rs` |
| With two log disks lost the branch stops, and its archive stays restorable | guarantees, internals/failover | Trial 3; `failover/lost_log.rs` |
| A sequence repeats no committed value | guarantees, compatibility | `Atomicity`, through a unique serial column; `storage/sequences.rs` |
| Unlogged tables and statistics survive a clean stop | compatibility | `storage/saved_state.rs` |
| PostgreSQL's suites pass, and the listed drivers work | compatibility | `storage/suites.rs`, `clients/` |
| `diff`, its script, `import`, the console and the walkthrough work as written | recovery | `recovery/` |
| Tokens, TLS, tenant isolation and request limits | security | `service/access.rs`, `compute/isolation.rs` |
| Tenant limits and the nodes' memory budgets | operations, deployment | `compute/limits.rs`, `page_service/limits.rs`, `retention/*_memory.rs` |
| Damaged objects are named and rebuilt; a deleted tenant leaves none; stored bytes level off | cli, operations | `retention/` |
| Stored formats stay readable | formats | `service/fixture.rs` |
| A copy opens within a minute at any size; 15,000 commits a second; 30,000 tenants | Requirements, README | The benchmarks in `docs/performance.md`, not this check |

## How the new rules work

| Option | Verdict |
|---|---|
| One scenario for each operation, with assertions of its own | Not built. Each operation would meet only the fault that its author expected |
| Promote the tenants that are already under load | Not built. Promotions restart computes, which would hide the stale writers that the other scenarios wait for |
| **One more tenant, whose administrator runs the operations during every scenario** | Chosen. Its databases store their branch's ID, so the existing rules apply unchanged. A name or a password is a register that operations write and clients read, and one rule checks all of them |

The worst finding below came from a promotion that happened to meet a move by load. Neither the scenarios
aimed at promotions nor six more runs of `move-by-load` on the faulty build found it.

Each new rule has a unit test with a planted violation. `Routing` and `Passwords` have also caught real faults.

## Findings

| Found | By | Cause | Fixed in |
|---|---|---|---|
| After a promotion had returned, new connections to `main` reached the replaced branch: 16 violations of `Routing` | `move-by-load` | The other controller resolved the name in a cached record, then built the spec from the current one, whose generation no fence stops | `5142fb1` |
| A tenant was locked out 3 s after a rotation had returned its password | Reading the code, then `repeat-operations` | The command line repeated the request on the second controller. The first resumed and rotated again | `fe861f0` |
| `branch list` and `branch show` could answer from a record of any age | Reading the code | They used the cache when the catalog was slow | `fe861f0` |
| `history` failed for a whole branch | Separate machines, but it needs no fault | `VACUUM FULL pg_class` ran between a DDL statement and its commit, so the stored row positions named a dropped file | `5e3bd0b` |
| The documented procedure for two lost log disks failed at the promotion, and `verify` failed afterwards | Trial 3 | Both needed a quorum of the lost log | `9237e31` |

All five runs of `8d4d2dc` were clean, but it had three faults that the authors then found:

| Missed | Why | Fixed in |
|---|---|---|
| **A restore lacked acknowledged commits** after a dead page node's flush had taken effect late | Only a fraction of a second of the log is affected, and no scenario aimed restores there. `delay-flushes` now does. With the fix reverted, three rounds gave two inexact copies; with it, five rounds gave none | `d91c9ab` |
| A cached route could reach an unfenced deleted branch whose name had been reused | The administrator never gives a deleted branch's name to another | `6684ccc` |
| After an interrupted promotion and a second one, the URL could reach the first `main` | The administrator waits for the first one's fence | `81bbf66` |

The test itself had three weaknesses. Its longest commit gap ignored a stall that never ended.
`send-late-log-tail` first waited for three confirmed copies, which spared it the state that earlier scenarios
leave. And the first `interrupt-promotion` delayed the wrong catalog write, and interrupted 1 promotion in 15
attempts. Aimed at the tenant's record it interrupted 2 in 5, so a single run can still miss.

## Runs

Release builds; `945f9d7` has the last fix. One machine is a shared 32-core virtual machine that ran all four clusters at once. The last column counts promotions, undeletions, rotations and history listings.

| Commit | Run | Acknowledged commits | Reads | Copies | Compute restarts | Violations | Operations |
|---|---|---|---|---|---|---|---|
| `8d4d2dc` | All 35 scenarios, `--tenants 5 --rate 600` | 164,745 | 119,335 | 752 | 609 | None | 110, 166, 44, 70 |
| `8d4d2dc` | All 35 with `BUNTING_ALWAYS_RELAY=true` | 116,109 | 76,055 | 607 | 526 | None | 119, 151, 41, 52 |
| `8d4d2dc` | `--tenants 10 --rate 500 --rounds 0 --restarts 1000` | 84,518 | 125,032 | 707 | 1,248 | None | 65, 99, 25, 73 |
| `8d4d2dc` | The same | 85,963 | 125,604 | 672 | 1,252 | None | 65, 95, 24, 56 |
| `8d4d2dc` | Separate machines | 67,485 | 47,157 | 301 | 154 | None | 55, 45, 21, 27 |
| `d91c9ab` | All 35 scenarios, `--tenants 5 --rate 600` | 183,323 | 133,527 | 744 | 583 | None | 100, 148, 39, 79 |
| `d91c9ab` | All 35 with `BUNTING_ALWAYS_RELAY=true` | 114,403 | 77,791 | 577 | 451 | None | 92, 143, 38, 50 |
| `d91c9ab` | `--tenants 10 --rate 500 --rounds 0 --restarts 1000` | 95,976 | 135,958 | 675 | 1,222 | None | 58, 90, 22, 66 |
| `d91c9ab` | The same | 88,118 | 128,268 | 652 | 1,230 | None | 65, 88, 22, 78 |
| `945f9d7` | All 36 scenarios, `--tenants 5 --rate 600` | 206,421 | 125,910 | 915 | 661 | None | 127, 187, 50, 68 |
| `945f9d7` | All 36 with `BUNTING_ALWAYS_RELAY=true` | 162,671 | 88,306 | 777 | 531 | None | 132, 172, 50, 69 |
| `945f9d7` | `--tenants 10 --rate 500 --rounds 0 --restarts 1000` | 61,358 | 75,045 | 495 | 1,218 | None | 58, 84, 22, 46 |
| `945f9d7` | The same | 62,681 | 77,680 | 536 | 1,210 | None | 63, 73, 22, 58 |
| `945f9d7` | Separate machines | 82,872 | 57,495 | 326 | 174 | None | 51, 64, 19, 30 |

The separate machines were 11 virtual machines of 2 to 4 cores, with TLS and a relaying proxy. They ran
`--tenants 4 --rate 400 --observe 265s --retention 60s --clock-tolerance 100ms` through these faults:

- power loss on all ten servers, twice;
- six partitions: two log nodes from everything, two compute hosts from storage and control, a split with a controller on each
  side, the proxy from the controllers, one direction between log nodes and a host, and a controller and page node from the object store;
- a log disk rolled back while the only other node with its commits was cut off and every compute host lost power;
- two compute hosts' clocks stepped 25 s forward and back;
- a log node destroyed, power loss on another and on every compute host, then `node remove`;
- a compute host, a page node and a controller destroyed.

Their longest commit gaps were 15.8 and 16.4 s, which includes the faults themselves. The two partitions without a quorum were
added to each record before its check.

## Trials

Scripted with the command line on a local cluster, with the same results at `8d4d2dc` and `945f9d7`.

| | Trial | Result |
|---|---|---|
| 1 | Kill a suspended tenant's page node, promote, and connect at once | 12 of 12 reached the promoted branch. Before `5142fb1`, 8 of 12 |
| 2 | Delete a branch, replace all three log nodes, erase the page node and the compute host, and undelete | All 1,500 rows; a restore to before its last insert had the expected 1,000 |
| 3 | Erase two log disks, then restore, promote, delete, rotate and verify | The branch stopped, and every step succeeded. The copy had 1,003 of 1,004 rows; the documents allow the loss of the last commits here |
| 4 | `VACUUM FULL pg_class` during an open `DROP TABLE` | The history lists the drop |

## Not checked

- Faults at the requirements' scale. These runs had up to 12 small tenants, some 600 commits a second, and a window of
  20 or 60 s in place of seven days.
- Amazon S3, disks that tear a 4 KiB block or lie about `fsync`, and a real reboot: after a power loss, the
  run removed the log node's restart record itself.
- Any promised duration. A stall counts only after two minutes.
- `diff`, `import`, tokens, tenant deletion, the reuse of a deleted name, and a promotion that overlaps another's fence, under faults and load.
- Damaged objects and their rebuild under faults and load.
- The stated exceptions: a frozen `CLOCK_BOOTTIME`, and the previous password on a host that has lost its disk while no
  controller has a current record.
- A race as narrow as the promotion's can survive many clean runs. It appeared once in about 670 promotions before its fix.

## Benchmarks beside a test suite

The first failover and restore benchmarks of `945f9d7` ran by mistake beside a full build and test suite. Commit
p99 was 46 to 308 ms before any fault, 219 ms during 50 restores through the API, 4.8 s with 50 client processes,
and 5.7 s while a lost log node was replaced. A paused log node left a gap of 34 ms. Takeover and repair times
hardly changed. The published figures are from one repetition on the idle machine.
