# The release check of 0.2.0

## Problem

The [fault test](fault-test.md) passed while standbys returned wrong pages, which a benchmark on separate machines
found. The test's tenants fitted their computes' caches, so a page node rarely served a page twice. It also had no
client of `undo` or `tenant undelete`, ran one version of PostgreSQL, and had lost two schedules in the
[previous check](release-check.md). A model that wrote none of the service extended it.

## New promises

The earlier ones are in [release-check.md](release-check.md) and [failover-check.md](failover-check.md).

| Promise | Checked by |
|---|---|
| A page is the same on a shard's owner and its standby, materialized or not | `DenseRows` in `alternate-page-replicas` and `lose-page-replicas` |
| Eviction, prefetch, patches and hint bits change no answer | `DenseRows` in every scenario: rollbacks, nested loops, index ranges and block ranges |
| Compression loses nothing | Log frames: every rule. Page responses: from `alternate-page-replicas` on, which encrypts loopback |
| A successor's takeover loses nothing, and the old writer answers nothing | `Durability` and `FreshReads`; every compute with clients has a successor |
| The same for a move, and for shedding | `move-computes`, `shed-computes` |
| Automatic splits lose nothing | `split-by-load` |
| An undo is atomic, happens once, and keeps other commits | `Undo`, and the chains of the same branch |
| A password opens only its branch | `Passwords` |
| A deleted tenant answers nothing, and returns with its commits, URL and history | `Routing`, `Undeletion`, `FreshReads`, `ExactCopies` |
| All of this on PostgreSQL 15 and 18 | The tenants of one run alternate |
| After two faults in one repair, no answer is wrong and the documented procedure works | `destroy-log-node-after-reboot`, `lose-log-disk-in-repair` |
| Data of 0.1.0 opens whole | `service/fixture.rs`, and the [trials](#upgrade-and-installation) |

## Checking a table that is too large to read

| Option | Verdict |
|---|---|
| Add it to the digest | Not built. Every check would be a full scan, which does not take the path of scattered reads |
| A model in the client | Not built. It must resolve each unacknowledged commit, and follow every copy |
| **Rows that are a function of their writer's count of commits** | Chosen. Any statement can check the rows that it touches against its own snapshot, and the chains check that count |

The control was a build without the fix `6b4dba9`.

| Schedule | Result |
|---|---|
| Both page nodes with 256 KiB memtables, paused in turn | Missed, in 20,335 commits. The guess that many flushes suffice was wrong: the fault needs a staged run that spans the standby's join |
| **5 MiB on the owner and 3 MiB on the standby, and 64 short pauses of the owner** | Caught in two runs of two, with 85 and 9 violations of `DenseRows`. In the first, that rule fired 15 s into the scenario and 10 s before any other |

## The reports of the aborted runs

An operation was recorded only when it returned, but clients see its effect earlier. To reproduce that, a correct record
was cut just before an operation's event. That gave `Passwords` for 5 of 7 rotations, and `Routing` for 10 of 10
promotions and 3 of 233 deletions. An operation that fails or is aborted is now recorded without an end.

## Findings

| Found | By | Cause | Outcome |
|---|---|---|---|
| A branch existed after its restore was refused | `Refusals`, in `roll-back-takeover` at a load average of 280 | Inferred from the times and the code: the command left a slow controller whose catalog write was pending. The other refused, because the time had left the window | Fixed in `79718f6`: such a refusal becomes `unavailable` |
| An undo failed as `invalid_value`, three times, and changed nothing | `Undo`, in the same suite run | Cleanup passed its snapshot's LSN, and the I/O error counted as the user's | The code is now `unavailable`. An undo still pins no history |
| A compute's task panicked | Reading the logs of `step-clock` | libfaketime made a CPU clock negative | Fixed. A panic in a node's log is now a violation |
| The changelog had no upgrade step for shedding or the smaller shared buffers | Comparing both releases' options and documents | | Added |
| The final scan took over five minutes | The first run with a million rows | The test's own index scan fetched one page for each row | It now uses a bitmap |

## Upgrade and installation

The 0.1.0 binary wrote two clusters with 300,000 rows, two shards, a role, a token, an expiry, a promotion, a rotation
and a deleted branch with a child. One was stopped. The other was killed with 100,000 rows committed in an object-store
outage. With `18eba14`, the old URLs and token worked, and each digest was equal: of the heads, a past instant, the undeleted branch
and an undo of an old commit. The unlogged table was kept by the stop, and emptied by the kill.

`cargo install --git --locked` of `9abfd1c` gave a binary that, as `nobody` and with its sources deleted, committed,
survived a kill, restored, undid and verified on 15.20 and 18.6.

## Runs

Development builds on one shared 32-core virtual machine, at load averages of 30 to 340. The commit is the service's;
the test was being written, and the runs of `18eba14` and `604bfec` that passed had `f216f76` applied.

| Commit | Run | Acknowledged commits | Copies | Compute restarts | Undos | Violations |
|---|---|---|---|---|---|---|
| `18eba14` | Five new scenarios; ended before the last reads, because `tenant undelete` did not exist yet | 87,453 | 121 | 98 | 30 | None so far |
| `18eba14` | All 43 scenarios | 348,726 | 782 | 593 | 158 | `Recovery` three times, for that missing command; the panic |
| `18eba14` | `alternate-page-replicas --rounds 3` | 34,968 | 82 | 93 | 28 | None |
| `604bfec` | Shedding, moves and both double faults, 3 rounds | 93,471 | 254 | 215 | 62 | None |
| `2573441` | Eight scenarios, `--dense-rows 1000000 --dense-writers 32 --dense-rate 0`; ended in the slow final scan | 132,166 | 40 | 86 | 22 | None so far |
| `2573441` | The suite's short runs on 15 | | | | | None; one did not start without libfaketime |
| `2573441` | The same on 18, in `make test-18` | | | | | `Refusals` once, `Undo` three times |
| `b55b925` | `alternate-page-replicas --retention 10s` | 18,555 | 76 | 38 | 14 | None |
| `79718f6` | Four storage scenarios on two cores, `--dense-rows 0 --retention 10s` | 20,618 | 159 | 88 | 23 | None |
| `79718f6` | Five control scenarios, likewise | 25,153 | 180 | 94 | 27 | None |
| `79718f6` | `--observe 60s` with a million rows and no rate limit, while four nodes were killed | 124,467 | 61 | 57 | 17 | None |
| `9398c89` | All 44 scenarios | 320,898 | 908 | 744 | 151 | None |
| `7e08a81` | All 44 scenarios, divided over three clusters | 353,739 | 948 | 732 | 172 | None |
| `e2f2765` | `--tenants 8 --rounds 0 --restarts 300`; one unexplained commit gap of 10.1 s in `diverge-log-tails` | 57,428 | 243 | 403 | 11 | None |
| `a8afaf1` | The suite's short runs | | | | | `Recovery`: a compute host panicked on an overflow in its CPU average. `Refusals`: an instant was named as reachable, and then refused |

The panic followed a clock step of 30 days, which libfaketime also applies to CPU clocks. A sample is now bounded.

The refusal is not fixed, and the rule is unchanged. A future time was refused with the present as the nearest instant, after the
head had been archived. The log quorum failed 0.2 s later. The archive alone cannot prove that nothing was committed after its last
commit, eight seconds earlier, so the second request was refused with that instant. A fix must store the first request's proof
(the time and the head) where every controller can read it.

## At a high rate, with page channels

Each of the dense writers' transactions changes four rows in two round trips, so it costs more than one of `bench dense`. All runs offered 15,000 a second to 96 or 128 writers, with 500,000 or 600,000 rows, in release builds.

| Cluster | Faults | Commits a second | Acknowledged commits | Violations |
|---|---|---|---|---|
| The test's own, with 4 MiB of buffers and a cache of 16 MiB, on an otherwise idle machine whose host was busy | Both scenarios of page replicas, `pause-writer`, `kill-compute`, `lose-compute-host`, `overlap-faults` | 1,000 to 3,000 | 191,951 | None |
| `bunting up` with two compute hosts and two page nodes, 32 MiB of buffers and a cache of 128 MiB, on an otherwise idle machine; `--observe 66s` | Ten kills and pauses of 2 s of compute hosts, page nodes and log nodes | 8,000 to 9,000 | 970,360 | None |

So the recorded check has still not reached 15,000. `bench failover` has, and checks every row after each fault, but keeps no record of reads.
Three runs beside other load were ended by a limit of 90 s during their last reads. The records of two were checked and had no violation, and the third was not kept.

## Not checked

- Separate machines, power loss and one-way partitions.
- 15,000 commits a second. On eight shared cores, the run without a rate limit averaged about 2,000.
- Under faults: undo of schema changes, branch tokens, branch host names, extensions, usage, and an undeleted tenant's unlogged tables.
- An I/O error counts as "try again", so an unreadable page is a violation only if it stays so.
