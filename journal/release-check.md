# The release check

## Problem

The [fault test](fault-test.md) checked the table of promises in `docs/guarantees.md`, and passed. The
design goals, the README and the other pages promise more. A model that wrote none of the service listed
those promises, and added a recorded check for the ones that a failing node is most likely to break.

## Promises

A capitalized name is a rule of `bunting fault-test`, checked in every run below. A path is a file of
integration tests under `crates/bunting/tests/`. The service's authors wrote those; this check matched them
to promises by their names, and did not run them. The trials are described [below](#trials).

| Promise | Made in | Checked by |
|---|---|---|
| An acknowledged commit survives the loss of one log node, the page service and compute, even if unarchived | Design goals, guarantees | `Durability` |
| It survives power loss on all nodes, and `synchronous_commit = off` | guarantees | `Durability`; power loss only on separate machines |
| A commit that was read is as durable | guarantees | `Durability` |
| An empty, old or damaged log disk loses nothing | guarantees | `Durability` in `*-log-disk*` and `roll-back-election` |
| The archive has no gap after failed, lost or late uploads | Design goals | `ExactCopies` in `disturb-object-store`, and the final `bunting verify` |
| A paused writer that returns neither commits nor answers | Design goals, guarantees | `Durability`, `FreshReads` |
| No acknowledgement with fewer than two log nodes | Design goals, guarantees | `Quorum` |
| A read sees every earlier commit | Design goals, guarantees | `FreshReads` |
| No partial transaction; indexes agree with tables | Design goals, guarantees | `Atomicity` |
| A restore is exactly the prefix before T, and a branch starts at its parent's head | Design goals, README, guarantees | `ExactCopies` |
| Copies never change their source, and outlive its deletion, compaction and cleanup | Design goals, guarantees | `Independence`, `ExactCopies` |
| An unreachable time is refused with a restorable nearest instant | Design goals, guarantees, cli | `Refusals` |
| Recovery and repair need no operator; commits continue in an object-store outage | guarantees, operations | `Recovery` |
| All this holds through 2,000 compute restarts | Design goals | Every rule, with `--restarts` |
| After a promotion the URL reaches only the promoted branch, both writers are revoked, and the expiry is gone | recovery | `Routing`; trials 1 and 8 |
| The replaced branch stays whole, and a promotion can be undone | recovery | `Durability`, `Independence`, `Routing` |
| A promotion whose controller dies is fenced later | recovery | `Recovery` and `Routing` in `interrupt-promotion` |
| A promotion without a quorum changes nothing | recovery | `recovery/branches.rs` |
| A deleted branch is recoverable for the retention window, with its commits and past instants | recovery, cli | `Undeletion`, `Durability`, `ExactCopies`; trial 2 |
| A branch expires, and not early | recovery | `Recovery`, `Routing` |
| A reused name reaches only the new branch or tenant | cli | Trials 6 and 7 |
| After a rotation only the new password works, on copies too | security | `Passwords`; trial 5 |
| A repeated request changes nothing | cli | `Routing` and `Passwords` in `repeat-operations`; `service/two_controllers.rs` |
| History lists the schema changes of a branch's lineage, each with the instant before it | recovery | `History`, for `create view`; trial 4; other events and row counts in `recovery/history.rs` |
| `node remove` releases the branches that wait for a destroyed log node | guarantees, operations | Every rule, in `remove-log-node` and on separate machines |
| Draining, rebalancing, splitting, restarting and moves by load lose nothing | operations | Every rule, in `drain-log-nodes`, `retire-nodes`, `split-shards`, `restart-each-node` and `move-by-load` |
| Planned maintenance fails no commit; a running compute is not moved; logs span three zones | operations | `failover/maintenance.rs`, `service/fleet.rs` |
| With two log disks lost the branch stops, and its archive stays restorable | guarantees, internals/failover | Trial 3; `failover/lost_log.rs` |
| A sequence repeats no committed value | guarantees, compatibility | `Atomicity`, through a unique serial column; `storage/sequences.rs` |
| Unlogged tables and statistics survive a clean stop | compatibility | `storage/saved_state.rs` |
| PostgreSQL's suites pass, and the listed drivers work | compatibility | `storage/suites.rs`, `clients/` |
| `diff`, its script, `import`, the console and the walkthrough work as written | recovery | Trials 9 and 10; `recovery/` |
| Tokens, TLS, tenant isolation and request limits | security | Trial 6, for tokens; `service/access.rs`, `compute/isolation.rs` |
| Tenant limits and the nodes' memory budgets | operations, deployment | `compute/limits.rs`, `page_service/limits.rs`, `retention/*_memory.rs` |
| Damaged objects are named and rebuilt; a deleted tenant leaves none; stored bytes level off | cli, operations | Trials 6 and 11; `retention/` |
| Stored formats stay readable | formats | `service/fixture.rs` |
| A copy opens within a minute at any size; 15,000 commits a second; 30,000 tenants | Design goals, README | The benchmarks in `docs/performance.md`, not this check |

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

Trials 6 to 11 were added next, for the promises that no run had yet checked under faults:

| Found | By | Cause | Fixed in |
|---|---|---|---|
| A new tenant's URL reached the compute of a deleted tenant of the same name for 3.4 s, and that tenant's sessions still committed | Trial 6 | The name was freed before the fence, and the controller died in between | `98fd70b` |
| A repeated `tenant delete` answered `not_found`, 7 times in 246 | Trial 6 | The tenant was looked up before the operation ID was compared | `98fd70b` |
| After a deletion and a creation had returned, the new URL answered `the log is deleted` | Trials 6 and 10 | The other controller's cache held the old tenant, and the proxy took the error as final | `98fd70b` |
| An import succeeded without its `TimeZone` | Trial 10 | A lost connection became a note, like a refused statement | `974ada0` |
| After `branch delete` had returned, the branch accepted connections and commits for 7 s | Trial 7, with the controllers cut off on separate machines | A failed fence was only logged | `93a1f7c` |

### Two lost disks in one repair

Three full runs of three then violated `Recovery`: the repair never completed. Each time the administrator's
`main` had lost two log disks, erased 3.4 to 4.2 s apart by consecutive scenarios, with a password rotation in between.
One run also reported 2,131 violations of `Passwords`. Its rotation had replaced the password, then apparently waited for that
branch's compute until the run ended, and so was never recorded.

| Step | Result |
|---|---|
| Since `a202dfd`, a rotation restarts a membership change, which then waited for the next pass. `ebb7c68` repeats it at once | Correct, but no cure: two of the three failures came after it |
| Erase one of three log disks under 16 branches, five of them written, and time the last change from the node's start | 1.8 to 1.9 s in 4 repairs; 3.4 to 3.7 s in 14 with a rotation. Only written branches are late: each change waits for the previous configuration's lease to expire |
| Read the test | Between disk faults it slept 2 s and probed only its own written branches: not the administrator's, nor unwritten or deleted ones. The promise allows one lost disk between repairs, so the earlier runs had passed by timing |
| Keep the probe, then wait until `is_repair_pending` is false | Chosen. No rule or fault is removed, and every disk fault now also requires the repair of every log. A second model checked the change, `cff53aa` |

With that change, one run of three violated `Recovery` in its last scenario. That destroyed a log node 0.2 s after the
previous scenario had rebooted another, and a log whose compute had just been killed was not yet confirmed. It waited for
`node remove`, the one documented recovery that needs an operator. The run also reported `Passwords` ten times in its last
1.1 s, which fits a rotation in progress: an aborted run does not record one. The test now waits for the repair before
it replaces a log node (`389f0af`, also checked by a second model). Waiting after each reboot instead would have spared the next scenario's disk corruption a state that is promised.

## Runs

Release builds; `ebb7c68` has the last fix of the service, and the later commits here change only the test. `6b684d5` has the code of `857e219`.
One machine is a shared 32-core virtual machine that ran up to six clusters at once. The last column counts promotions, undeletions, rotations and history listings.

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
| `974ada0` | Separate machines; trials 6 and 7 failed beside it | 83,152 | 59,073 | 321 | 148 | None | 45, 48, 19, 28 |
| `6b684d5` | All 36 scenarios; stopped in the 19th | 79,402 | 34,911 | 372 | 178 | `Recovery` | 27, 38, 11, 37 |
| `ebb7c68` | All 36 scenarios, `--tenants 5 --rate 600`; stopped in the 19th | 86,239 | 54,266 | 424 | 225 | `Recovery` | 27, 35, 11, 54 |
| `ebb7c68` | All 36 with `BUNTING_ALWAYS_RELAY=true`; stopped in the 19th | 52,934 | 29,641 | 306 | 162 | `Recovery`, `Passwords` | 25, 36, 8, 39 |
| `ebb7c68` | `--tenants 10 --rate 500 --rounds 0 --restarts 1000` | 85,810 | 110,013 | 601 | 1,218 | None | 66, 87, 23, 65 |
| `ebb7c68` | The same | 77,668 | 101,152 | 588 | 1,239 | None | 65, 86, 22, 61 |
| `ebb7c68` | `--observe 300s`, beside trials 6 to 11 | 71,139 | 48,988 | 458 | 278 | None | 94, 144, 37, 42 |
| `ebb7c68` | Separate machines | 72,812 | 51,234 | 314 | 155 | None | 44, 59, 18, 27 |
| `cff53aa` | All 36 scenarios, `--tenants 5 --rate 600` | 214,662 | 128,409 | 969 | 671 | None | 135, 197, 54, 84 |
| `cff53aa` | All 36 with `BUNTING_ALWAYS_RELAY=true` | 153,929 | 78,412 | 739 | 560 | None | 141, 185, 51, 61 |
| `cff53aa` | All 36 scenarios; stopped in the last | 197,952 | 101,102 | 908 | 676 | `Recovery`, `Passwords` | 182, 240, 68, 92 |
| `389f0af` | Scenarios 1 to 22 | 64,185 | 32,756 | 352 | 281 | None | 56, 87, 22, 28 |
| `389f0af` | Scenarios 23 to 32 | 77,245 | 36,930 | 329 | 173 | None | 46, 63, 19, 30 |
| `389f0af` | Scenarios 33 to 36, `--rounds 2` | 60,184 | 29,265 | 235 | 166 | None | 43, 61, 15, 19 |
| `389f0af` | Scenarios 35 and 36, `--rounds 4` | 54,173 | 28,702 | 269 | 198 | None | 52, 64, 19, 25 |
| `df49d01` | All 36 scenarios, `--tenants 5 --rate 600`, run by an author of the service | 201,235 | 120,909 | 951 | 637 | None | 134, 183, 50, 96 |

Each run of `389f0af` had an 8-core machine. Four earlier runs there stopped with `port_in_use`, which counts against `Recovery`:
those machines' ephemeral ports, 16384 to 32767, include the test's. Two also reported `Routing` in their last 1.1 s, for
the absence of a branch that the administrator was due to delete next. The runs above used a network namespace with the default range.

The separate machines were 11 virtual machines of 2 to 4 cores, with TLS and a relaying proxy. They ran
`--tenants 4 --rate 400 --observe 265s --retention 60s --clock-tolerance 100ms` through these faults:

- power loss on all ten servers, twice;
- six partitions: two log nodes from everything, two compute hosts from storage and control, a split with a controller on each
  side, the proxy from the controllers, one direction between log nodes and a host, and a controller and page node from the object store;
- from `974ada0` on, both controllers cut off from log nodes and compute hosts;
- a log disk rolled back while the only other node with its commits was cut off and every compute host lost power;
- two compute hosts' clocks stepped 25 s forward and back;
- a log node destroyed, power loss on another and on every compute host, then `node remove`;
- a compute host, a page node and a controller destroyed.

Their longest commit gaps were 15.8, 16.4, 16.8 and 13.7 s, which includes the faults themselves. The partition of two log
nodes and that of the rollback were added to each record as quorum outages. The second is not one for a branch created
after the rollback, which has two reachable, confirmed members. At `ebb7c68` one such branch committed once, and `Quorum`
reported it. No older branch did; that row is the check without this interval.

An earlier attempt at `ebb7c68` is void: two load generators wrote the same record. Its plan also added no spare log
node, so `node remove` refused, and branches waited for the destroyed node for over two minutes.

## Trials

Scripted with the command line on a local cluster; the scripts are not in the repository. Trials 1 to 4 gave the same
results at `8d4d2dc`, `945f9d7` and `ebb7c68`.

| | Trial | Result |
|---|---|---|
| 1 | Kill a suspended tenant's page node, promote, and connect at once | 12 of 12 reached the promoted branch. Before `5142fb1`, 8 of 12 |
| 2 | Delete a branch, replace all three log nodes, erase the page node and the compute host, and undelete | All 1,500 rows; a restore to before its last insert had the expected 1,000 |
| 3 | Erase two log disks, then restore, promote, delete, rotate and verify | The branch stopped, and every step succeeded. The copy had 1,003 of 1,004 rows; the documents allow the loss of the last commits here |
| 4 | `VACUUM FULL pg_class` during an open `DROP TABLE` | The history lists the drop |
| 5 | Rotate, erase the compute host, stop the controller, and send the previous password | Accepted at `7a23e03`; refused at `ebb7c68` |

In trials 6 to 11, clients record their requests and responses while nodes fail. On one machine, nodes are paused, killed
or (except log nodes) erased at random for 300 s, and the object store fails; one run has a retention of 1 h and one of 20 s.
Trials 6 to 10 also ran on the separate machines. These are the totals of the three runs at `ebb7c68`, which had no violation.

| | Trial | Rule | Count |
|---|---|---|---|
| 6 | Delete a tenant and reuse its name | The URL reaches only the new, empty tenant. Its predecessor's password and tokens fail, as do revoked tokens. No object remains | 372 tenants |
| 7 | Delete or expire a branch and reuse its name | The URL reaches only the current branch, and nothing after a deletion | 322 branches |
| 8 | Promote two branches at once, on different controllers | Both take effect, the URL reaches only the last, and no branch loses a commit | 213 pairs |
| 9 | `diff` against a written branch, and apply its script | The rows equal a model's, and the script applies wholly or not at all | 369 diffs, 96 scripts; 15 more diffs were refused as unavailable |
| 10 | Import a written database | One snapshot, with its constraints, privileges and settings. A failed import deletes its tenant, or says that it remains | 210 imports, and 23 that failed |
| 11 | Flip a bit in layers, truncate or remove them | The head and a restore equal the model, and `verify` passes again. With 1 h the service must rebuild them; with 20 s they are put back after 5 s | 778 damages |

## Not checked

- Faults at the target scale. These runs had up to 12 small tenants, some 600 commits a second, and a window of
  20 or 60 s in place of seven days.
- Amazon S3, disks that tear a 4 KiB block or lie about `fsync`, and a real reboot: after a power loss, the
  run removed the log node's restart record itself.
- Any promised duration. A stall counts only after two minutes.
- Under faults: damaged objects other than layers, the console, tenant limits, and the import of roles or from a stock PostgreSQL.
- The stated exception of a frozen `CLOCK_BOOTTIME`.
- Operations under load on a tenant with two lost log disks. In the failed run above, a rotation did not succeed in three
  minutes while clients kept starting such a branch.
- `Routing` and `Passwords` around an operation that is in progress when a run aborts. Their reports above were attributed to that from
  the record's times, not by reproduction.
- A race as narrow as the promotion's can survive many clean runs. It appeared once in about 670 promotions before its fix.

## Benchmarks beside a test suite

The first failover and restore benchmarks of `945f9d7` ran by mistake beside a full build and test suite. Commit
p99 was 46 to 308 ms before any fault, 219 ms during 50 restores through the API, 4.8 s with 50 client processes,
and 5.7 s while a lost log node was replaced. A paused log node left a gap of 34 ms. Takeover and repair times
hardly changed. The published figures are from one repetition on the idle machine.

## Release 0.2.0

This release added replicas, pools, change streams, upgrades and a backup, each tested mostly by itself. A model that wrote none
of them ran them together, under faults, with a recorded check that shares no code with `bunting fault-test`. Its scripts are not in the repository.

| Option | Verdict |
|---|---|
| A check with its own expected values for each feature | Only where no snapshot applies: selective undo, address rules, secrets and the scrubber |
| **Every way of reading a branch returns the heads of the same linked lists** | Chosen. Each transaction appends its ID to one of four lists, so the heads identify a snapshot. One rule for reads and one for copies then cover replicas, pools, instants, resets, imports, upgrades and recoveries |

The cluster had three zones, with a network namespace for each machine: six log nodes, three each of the other roles, and a backup node with its own store.
Clients counted as remote, because their links had GRO. Up to eight tenants ran on PostgreSQL 15 and 18, the two largest with 60 MB behind a cache of 32 MiB.
One to three of 40 faults overlapped: kills, pauses, erased disks, drains, partitions, power loss, store faults and flipped bits. Each run ended with
the loss of the region or the bucket under load, and `bunting recover`. From the fourth run on, a promotion, upgrade, split or rotation preceded that loss by under 10 s.

### Promises and rules

The promises of the [first table](#promises) about commits, reads, copies, refusals, promotions, deletions, passwords and repair were checked again. These are new:

| Promise | Made in | Rule |
|---|---|---|
| A read without a round trip, or on a pooled URL, is never stale | guarantees, pooling | It holds every commit that was acknowledged or read before it. 73 to 82% of requests needed no verification |
| A replica is never stale, and ends with its branch or password | replicas | The same, and what it shows is never lost |
| Page channels, prefetch and spare postmasters change no result | internals | 40 random keys agree with the ledger, and each audit compares tables and indexes. Counters show that channels and spares were used; prefetch has none |
| A parked log loses nothing | guarantees | Every rule, with `--park-after` from 200 ms to 15 s |
| A session at an instant equals a restore, and is read-only | past-instants | The rules for copies, and a write that must fail |
| A row's history has every version | row-history | No gap, the newest commit, and the role and time of each |
| A selective undo changes only what it selects | undo | 200 rows equal a model, with an application, a column, a condition and later writes |
| A change stream has no gap | guarantees | Every depth of every list arrives, in order, and is never lost |
| A cut-over has every commit, and stops the source | import-follow | The rules for copies, no later commit on the source, and a sequence that is ahead. The follower is also killed |
| An upgrade keeps every commit, and a failed one stays on 15 | branch-upgrade | Reads and restores across it, the previous branch, and the version |
| Protection stops writes and deletion; a reset ends sessions | branches | The heads stay; the old session and the URL never show the replaced branch |
| Another address is refused | security | Each proxy answers a second address with `28000`, and then with a challenge |
| The cluster secret rotates | security | Every rule during three rolling restarts, after which a node with the old secret is down |
| The scrubber repairs objects; `reingest` changes no row | integrity | No damaged object remains; an audit |
| A recovery gives an exact prefix | disaster-recovery | It has all that precedes `backup_time` and the lost interval. At most 15 s are lost with the region, and nothing with the bucket |

The checker detected each of 59 violations that were planted in a real record.

### Recorded runs

All ran on a shared 32-core machine, whose load average peaked at 130 to 800, with at most about 250 commits a second. The backup and the archive had their default settings.

| Code | Fault periods | Acknowledged commits | Reads | Copies | Streamed commits | Destroyed | Seconds lost | Report, see below |
|---|---|---|---|---|---|---|---|---|
| Before the fixes | 27 | 94,088 | 121,305 | 206 | 9,437 | Bucket | 0 | None |
| | 26 | 85,638 | 110,501 | 169 | 8,847 | Region | 9.8 | None |
| | 25 | 30,298 | 46,892 | 132 | 7,927 | Bucket | 0 | 1 |
| | 24 | 34,134 | 44,181 | 71 | | Region | 4.2 | 2 |
| | 25 | 34,005 | 53,388 | 105 | 8,903 | Region | 5.1 | None |
| | 12 | 23,756 | 37,195 | 104 | 6,073 | Bucket | 0 | None |
| `caafb18d` | 24 | 99,376 | 130,047 | 157 | 9,957 | Region | 6.4 | 3 |
| `caafb18d` | 19 | 42,282 | 51,634 | 65 | 4,979 | Bucket | 0 | 4 |

No run had a lost commit outside those seconds, a stale read or an inexact copy. They include 29 cut-overs and 22 upgrades.

1. A write failed once with `cache lookup failed for publication`, while an import was running. It may have met the publication's removal; that was not reproduced.
2. One damaged layer stayed, and neither the scrubber nor `verify` named it. It was probably no longer needed, which is not proven: its tenant's audits passed.
3. `verify` reported two objects that the run had damaged, and did not repair them. The scrubber did, seconds later.
4. An undo was refused, because its period had left a window of 60 s while consecutive faults took the controllers or the store for 130 s. A copy then took 148 s to open.

Two earlier forms of the checker also gave false reports: for upgrades that failed cleanly beside a dead host, and for a promotion that it had not recorded.

### Bugs

No rule reported these. The first three were in the clients' error messages and the sampled status, which are worth reading after a clean run.

| Found | Cause | State |
|---|---|---|
| The backup's lag grew without end, with nothing missing | A log node returned with an unacknowledged tail of a log that it had left. Nine attempts to reproduce that passed, apparently because its former peers made it drop the tail. They must have left the log too | Fixed in `caafb18d` |
| A consumer that reconnected failed with `there is no contrecord flag` | Its first confirmation moved the restart position past the decoder, which then read made-up pages | Fixed in `fa602d41` |
| `import --follow` from a Bunting branch stops for good when that branch restarts | A start moves a slot that has confirmed the last commit to the end of the log, and the follower takes that for another client | Fixed in `06242a59`, after these runs |
| `branch upgrade` fails if `--park-after` is shorter than the upgrade | Apparently its hidden child is parked. The default of an hour exceeds the upgrade's limit | A documented limit |

### Not checked in 0.2.0

- The requirements' rates and sizes, real machines, torn writes, and frozen or stepped clocks.
- The loss of the region during another fault. The lag reached 186 s under faults, partly through the first bug, and about 10 s otherwise.
- Branch host names, masked copies, bounded staleness, several backup nodes, `diff`, undos of schema changes, and a stock PostgreSQL as a source.
