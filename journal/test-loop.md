# The test loop

## Problem

CI took 26 minutes on 32 cores, and no command ran only the tests that need no cluster.

## Evidence

A target runner that adopts a test's detached processes recorded wall and CPU time. These are single runs on PostgreSQL 15, on a shared
32-core virtual machine at load averages of 30 to 300, so wall times are too high. The run ended before `service`, most of `storage` and `versions`.

| Binary | Tests | Wall, s | CPU, s | Cores per test |
|---|---|---|---|---|
| `faults` | 12 | 2,212 | 3,432 | 1.6 |
| `recovery` | 137 | 4,553 | 3,026 | 0.7 |
| `failover` | 164 | 3,430 | 1,738 | 0.5 |
| `undo_scenarios` | 64 | 780 | 1,532 | 2.0 |
| `retention` (part) | 47 | 2,138 | 1,189 | 0.6 |
| `exactness` | 9 | 607 | 644 | 1.1 |

Extrapolated to all tests and the pass on 18, that is about 25,000 CPU seconds, or 13 minutes on 32 cores. The first guess, that waiting for timeouts
dominates, was wrong: once waiting tests count as one thread, CI is bound by CPU.

## Changes

| Change | Gain |
|---|---|
| Debug builds compile the shims incrementally at `opt-level` 1, without LTO | After a comment was added to the shim, 18.5 s became 1.8 s; to `types`, 23.3 s became 2.8 s. Only release builds now run the shim with fat LTO |
| The pass on 18 runs beside that on 15, with half as many threads | Not measured by itself |
| `sync` after the builds | See below |
| The lint has its own target directory, and runs beside the builds and tests | Not measured by itself |
| `Timeouts::SHORT` | Three tests went from 54, 26 and 49 s to 33, 14 and 24 s, at different loads. CPU time is almost unchanged |
| Undo's 435 cases are data files | A new case needs no compilation |

Fault tests counted as three threads for a while, which lowered the load that they ran under. They count as two again.

## Rejected

| Option | Why |
|---|---|
| One thread for each cluster that mostly waits, so up to 42 at once | The estimate counted only CPU. In the first whole run, beside other builds, the kernel throttled the writeback of 9 GB of build output, 1,300 threads waited for it, and the load passed 900. Ten fault tests failed or timed out. After a `sync` the disk was still saturated at a load of 390 |
| Short timeouts for every scenario test | Tests that delay a write by 4 s or a request by 10 s depend on the real values, and shorter failure detection would misfire on a saturated machine |
| A shorter delay of the fence job | It must exceed a catalog write's timeout of 8 s |
| Four runtime threads for each node, or no huge pages | One scenario file took 27.6 and 26.5 CPU seconds against 30.8, and 26.3 in another unchanged run. In its profile PostgreSQL has 49% |
| One cluster for each undo case | A file's cases share one, because a trivial cluster test costs about 7 CPU seconds and a case about 3 |
| `--exclude` in `make check` | Excluding only the shims changed a feature of `rustix`, which rebuilt most of the workspace. `make check` selects targets instead |

## Open

`make check` waits for its longest tests. Under load, two checks of the log model ran for over 90 s, and the after-images of the isolation suite for 92 s.

## Tests that failed once

A run of 1,995 tests on a clean clone failed three, each of which passes when repeated. Its output had the details of only the first.

| Test | Cause | Change |
|---|---|---|
| Returning log nodes reject an old writer | The restarted proxy took its sessions back before the test had paused the host | The pause precedes the proxy's start |
| A console bar restores to its first event | Inferred, and 0 of 36 repetitions failed: a browser that starts within a second puts the fixture's delete into the bar | The test has no earlier delete |
| A shard leaves a slow page node | Unknown. 0 of 40 repetitions failed, also on two thirds of a core and beside three writers that saturate the disk | None |

The guess that load causes such failures was wrong for these. Cluster tests kept passing at a load average of 200.

## The longest tests of both passes

A run beside the lint and four other clusters reached a load average of 550. Of the first tests of both passes, 19 exceeded the runner's 480 s, and three fault tests failed:
two had no commit for 76 s after `kill-all-nodes`, and one consumer fell out of the retention window. That last record also had a deleted tenant whose URL worked.
Its undeletion was probably under way when the failure ended the workload, and so was not recorded; that is not proven.
`relay_answers_a_burst_and_delivers_a_last_result` lost one result in the same run. It then passed 15 of 15 times. [The probable cause](bugs/last-result-lost-after-long-stall.md) was found later.

The pass on 18 therefore runs its longest tests last. The fault tests on 15 then took up to 266 s, and the cuts up to 368 s. The runner ends the cuts and PostgreSQL's suites after 900 s.
Fault tests keep the 480 s.

## Races in the tests of computes, sessions and replicas

| Method | Result |
|---|---|
| Five or six copies of one test on one or two cores | Found [the second SIGINT](bugs/cancel-request-interrupts-twice.md). After its fix, 55 of 55 runs passed |
| The 110 tests on pools, replicas, sessions, conversion and decoding, six at once on three cores | All passed |
| 182 tests, among them `storage` and `compute`, with `autovacuum_naptime = 1` | All passed |
| Pauses of random processes for up to 4 s | `branch show` omits the compute while its host misses pings, and a replica can then share the writer's host |

Tests that read a compute's host or process ID now wait until it is shown, and two find the replica's host by its metric.

With pauses of up to 3 s, 4 of 48 recent tests still failed. In three, a command was refused because a paused node counted as down, which takes under a second.
In the fourth, that failed a branch with unlogged rows over to an upgraded host, which refuses the start. Such commands [now wait](bugs/commands-fail-during-a-pause.md).

| Test | Race | Change |
|---|---|---|
| A branch moves between hosts of both releases | A controller of the earlier release fails it over to the refusing host | That host is stopped while the test reads and loads its tables |
| A standby takes over | A stall exchanged owner and standby, and the test waited for the owner's joins | The wait restarts when the roles change |
| A page node reaches the log nodes on a full link | A stalled log node is reported correctly | Reports are skipped for 3 s after the test's own ping of a log node took 500 ms |
| Many missed revocations do not block a start | A limit of 10 s remained from its time as an expected failure | Removed. No controller runs, so a blocked start still fails |

## One pass at a time

CI failed `promises_hold_while_computes_fail` in its first minutes, and its log kept no output of that test. Of five whole runs with both passes and the lint side by side, one passed.

| Guess | Result |
|---|---|
| Load alone fails tests | Wrong again. Of 915 cluster tests with their files in memory, at load averages of 110 to 360, 913 passed. Two missed a script whose directory had been deleted by mistake |
| A rare race, which load widens | The fault tests were repeated on one to three cores. That found [a race in their own SQL](bugs/fault-test-drops-index-by-current-name.md), which is the probable cause, and a deleted tenant that kept committing |

The lint now ends before the first test, the pass on 18 follows that on 15, and a pass has 24 threads on 32 cores. Fault tests therefore run beside fewer other clusters than before.
Their limits, timing, workload and seeds are the same. A failed test's output is repeated at the end of its pass.

Less load exposes the opposite race. In the first such run, a test of latent damage wrote its whole log within one archive interval of 300 ms, and then found no object that ends before its horizon.
It now waits for a first object.
