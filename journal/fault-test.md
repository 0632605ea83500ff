# The fault test

## Problem

Each crate's tests were written by that crate's author, with that author's idea of what can go wrong. The
fault test was written by a model that wrote none of the service, from the promises and the user
documents. It has to notice one lost, partial or stale transaction among hundreds of thousands, across
hundreds of branches, without trusting the service for anything.

## Design

| Option | Verdict |
|---|---|
| Each read returns every transaction ID | Not built. The record would grow with the square of the run's length |
| A bank whose total is constant | Not built. It finds partial transactions, but no lost or stale whole one |
| A general linearizability search | Not built. Its cost is exponential in the unacknowledged commits, and one run had 4,556 |
| **Chains and a linear digest** | Chosen. A transaction records the head that it replaced and its change to a sum over rows. Six heads and four sums then determine a whole database, the check is linear, and an unacknowledged commit needs no guess: the next transaction names it or does not |

A stale writer is only caught by a request that reaches it after its successor has committed. Ordinary
clients have left it by then. So a prober holds connections and an open transaction, and sends on them when
it sees another compute's acknowledgement. It needs no signal from the fault injector, so it works on
separate machines too.

The end of a repair is tested by behaviour: pause another log node, and commit on every branch. Taking
the service's word for it would test nothing.

## Does it detect anything?

The checker has unit tests with a planted violation of each rule. As a control on the real cluster,
`old-log-disk-in-partition` ran with uploads of disk stamps failing
(`object-store fault --outage --method PUT --prefix stamps/`), which removes the last witness of a rollback.
The test reported 2,042 violations of `Durability`, 1,391 of `FreshReads` and 87 of `ExactCopies`, and the
branch did not commit again. That window lasted as long as those uploads failed, not just the 0.5 s that
the documents first stated. [rollback.md](rollback.md) describes how it was closed.

There is no such control for stale reads from a superseded writer, because no public setting turns the
lease off. The simulation's planted bugs cover that.

With the restart record's check of the journal's end disabled, `roll-back-election` reports 77 violations
of `Durability`, and `old-log-disk-in-partition` 1,600.

## Findings

| Found | By | Cause | Outcome |
|---|---|---|---|
| A restore to 10 s in the future was accepted and silently cut at the head; the copy lacked 369 commits acknowledged by that time | `step-other-clocks` | The controller trusted its own clock, which was 25 s ahead | Fixed: the log nodes confirm each request's time |
| A restore succeeded, and the copy never opened | `drain-log-nodes` or `replace-log-nodes`, then any partition | With fewer than three log nodes up, placement chose drained or long-dead nodes, even two for one log | Fixed: never a draining node, and the most recently seen among those that are down |
| No commit for 31 s after a page node was paused | `pause-page-node` | A compute start waited out a 30 s request to the old owner, although the shard had moved after 0.8 s | Fixed; the gap is 2 to 3 s |
| `verify` reported missing layers, in 2 of the first 4 runs | The final check | It raced with the purge of deleted branches | Fixed |
| No failover for the whole 12 s in which a compute host was cut off from the log nodes but not from the controllers | Separate machines | Only the controllers' own pings counted | Fixed: hosts report what they can reach; the gap is 3.5 to 4.3 s |
| An unlogged table was empty after its compute host had stopped cleanly | A check of the documents, outside the test | The first start afterwards was fenced by a reassignment | Fixed for a start that is fenced before it is ready |
| A refusal named a future instant as the nearest reachable one | `step-other-clocks` | A controller answered before it had discovered the log nodes, so it trusted its own clock | Fixed at start-up. It still does so when no log node answers |
| Five of ten loaded branches stopped committing during an object-store outage that began 0.1 s after a page node's restart | `disturb-object-store` | Inferred: a restarted page node has no manifest and no cache | A stated limit; nothing was lost. The scenario now reads every table before the outage, as a second model's review proposed |
| A client was told that a restored branch did not exist | `disturb-object-store` | In an outage, the other controller answered from a cached record that predated the restore | Fixed: only a current record proves absence |
| A partition that put each compute host, with a controller, on another side stalled two of four branches for all its 12 s | Separate machines, early build | Not diagnosed | Not seen when repeated at `4c0014e` |
| A copy waited for an operator after two of its log nodes rebooted | `overlap-faults`, then `overlap-faults-with-reboots` | A controller that had run for 0.4 s knew no downtimes, and chose a destroyed node over a paused one | Fixed for copies, which prefer their source's members. A new tenant can still get a dead third member in that moment, until repair replaces it |
| `branch show` reported no compute for two minutes, while one served clients | `send-late-log-tail`, then `kill-compute` | The catalog had moved the compute, no client started the successor, and cached routes reached the old writer | Fixed: the controller fences 3 s after each move. If it dies before that, the old writer stays the only one until the next start |

The first run of 19 scenarios, one fault at a time, found no wrong answer. The two serious findings came
from a fault in a role that nobody had listed (the controller's clock), and from one scenario running on the
state that another had left behind (dead nodes that the cluster still knew). That is why all scenarios
share one cluster.

## Weaknesses that the test itself had

- Bits flipped at random could hit the retired journal, old log or no file at all. The test now
  compares the disk with an earlier copy, and half the time flips the last written blocks, where damage
  looks like a torn write.
- Killing PostgreSQL alone left the compute host alive as a possible witness of a rolled-back disk. The
  partition scenarios now kill every host, and in return wait 2 s, which is outside the stated window.
- "Pause a page node during an upload" could as well hit a flush as a compaction. It now waits for the
  node's count of compaction output to rise while uploads are delayed.

## Results

Mostly development builds, on a shared, loaded 32-core virtual machine, and on 11 virtual machines of 1 to 4 cores.

| Run | Acknowledged commits | Reads | Copies | Compute restarts | Violations |
|---|---|---|---|---|---|
| `cb94439`, one machine: 22 scenarios, then `--restarts 2000` | 321,726 | 259,796 | 907 | 2,402 | None |
| An early build, 11 machines, 7 minutes: power loss, partitions, clock steps, a destroyed log node | 95,245 | 58,396 | 367 | 41 | The `verify` race |
| The same build, 5 minutes: 7 power losses on all servers, with slow log disks and 1% packet loss | 70,852 | 59,698 | 334 | 74 | The `verify` race |
| `4c0014e`, 11 machines, 8 minutes: 5 power losses on all servers, partitions, clock steps, and 2 log nodes, 2 compute hosts and a page node destroyed | 183,554 | 104,297 | 470 | 118 | None |
| `4c0014e`, one machine: stopped in the 23rd of 25 scenarios | 207,508 | 163,387 | 482 | 357 | The wrong nearest instant, and the stall in an outage |
| `05df426`, one machine: `--restarts 2000` alone | 127,443 | 143,870 | 666 | 2,075 | None |
| `20979cf`, one machine: all 25 scenarios | 110,246 | 68,899 | 449 | 242 | None |
| `ec5c185`, one machine, five clusters: all 25 scenarios, and `--restarts 1000` twice | 205,460 | 183,244 | 1,154 | 2,227 | None |
| `f966d83`, one machine, release build: all 29 scenarios twice, and `--restarts 1000` twice | 390,400 | 299,832 | 1,628 | 2,472 | The copy on a destroyed node |
| `22bcb6b`, one machine, six clusters: all scenarios, restarts, and repeated faults during repair | 351,623 | 319,374 | 1,731 | 1,887 | The moved writer without a fence |
| `5ca58c4`, one machine, three clusters: all 29 scenarios, and `--restarts 1000` twice | 209,596 | 213,591 | 1,328 | 2,221 | None |
| `5ca58c4`, 11 machines, 4 minutes: 2 power losses on all servers, partitions, a rollback in a partition, clock steps, and a log node, a compute host, a page node and a controller destroyed | 54,857 | 24,619 | 182 | 11 | None |

These runs checked the promise table in `docs/guarantees.md`. [release-check.md](release-check.md) adds
promotion, undeletion, expiry, rotation, history, `node remove` and moves by load, and has the later runs.
