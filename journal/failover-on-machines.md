# Failover on separate machines, near their limit

## Problem

Standbys, successors and moves had been measured on separate machines only at 800 commits a second, by scripts outside
the repository. [performance/failover.md](../docs/performance/failover.md) has the setup and the final figures.

## The benchmark

It could have run a command for each fault, or read a schedule. It reads window names from standard input instead, so it
knows nothing of how faults are made, and one load serves any number of them.

| What went wrong | Change |
|---|---|
| With no fault, jitter added about 0.03 lost seconds for each second of a window | The largest stall is reported beside the sum |
| Every restore to the present was refused, because the client's clock was 10 ms ahead | The instant is 100 ms old |
| A silent proxy cost two client timeouts. A driver with several hosts had probably moved to the second unnoticed | A writer gets one host at a time |
| Writers that got an error ended one by one, which looked like a slow decline of the rate | The first error ends the run |
| A reused tenant kept its largest number of writers, 600, whatever `--clients` said | Those runs were discarded |

## Faults that it found

**A standby returned wrong pages, and the log became unreplayable.** After the second page-node fault, nine pages
failed with "an offset names no line pointer". A staged run's chain that starts below the join cannot end a search.
An older run then chose the [materialized page](materialized-pages.md), and the chain's deltas were applied to a page
that already had them. The compute wrote log against such pages. The fault was in no release. After the fix, 14 changes
of owner under load logged no error.

The first two tests of the fix passed without it. A memtable clips its chains, so only a staged run shows the fault.
And the layer tests' oracle depended on the last delta alone: a value was 16 successive states of one CRC, which cancel
in the next CRC. With a real hash, the other store tests still passed.

**One connection too many crashed the compute.** A process that is refused past `max_connections` has no backend number,
and its error message waited for a pending commit at that index. With 600 reconnecting clients and 700 slots, the
compute crashed every 3 to 5 s.

**A reconnecting client could redirect a move.** Its wake found the source overloaded and the compute stopped, and chose
a host of its own. With two hosts that was harmless, and showed only as repeated reassignments in the controllers' logs.

**A former owner never became a standby.** A test timed out once under load, after a paused owner had resumed. The log showed
the new owner fenced by a late flush, so the first guess was that it never reopened. But the resumed node can handle a queued
request with the old assignment after one with the new, and opened an owner instance for it. Its standby instance took that for
its own takeover and closed, and a copy's instance kept the closed parent registered for good. A test that sends such a request
gave the same timeout and the same log lines. The request is now refused, and only a later generation replaces a standby.
A new owner that loses to a late flush also reopens at once, instead of after 2 s.

## Changes for speed

| Change | Before | After |
|---|---|---|
| A standby finds a restore's cut, and a promoted one serves restores until its owner instance has caught up | Slowest restore 2.68 and 1.52 s, medians 1.29 and 1.04 s. That run was also overloaded and crashing, so it overstates the gain | Slowest 0.70 s (0.50–1.49) in 12 trials |
| `TCP_RTO_MAX_MS` of 1 s between nodes | A session stalled for 14.9 s after a partition of 8 s, in [an earlier run](failover-check.md) | 7.9 s after 7.3 s |
| A move does not wait for a session that it has seen idle | The wait took 160 ms, at 1,700 commits a second | No gain shown: it reached its limit of 200 ms at 3,000 |

The cut had been refused on a standby because the commit index does not join exactly. But its entries are only upper
bounds, and the answer comes from the record index. For the stalled session, the alternative was that a proxy closes
sessions whose host is silent. That would end sessions that a short partition otherwise spares.

## The halved rate

A page-node pause halved the rate once more, and later the rate was low whenever one particular machine served pages.
The guess was a cold standby. That machine answered in 0.3 ms with 60% of its cores idle, while the compute waited 15 ms for
a miss, and TCP's round trips were 7 to 29 ms. A rate of 3,000 needs 80 MB/s of pages, about all that its tunnel carried;
with the other page node, the same compute reached 5,500. That fits the earlier halving, but does not prove its cause. Page
responses have since been compressed, which was not measured here.

In the last run, the rate fell to 1,200–1,500 for most of the time on one compute host, with either page node, and reached
3,000 on the other. The cause was not found.

## What remains

| Step | Compute host fails | Move |
|---|---|---|
| Detection, or the end of open transactions | 0.45 s | 0.20 s |
| Shutdown, saved state and catalog write | | 0.20 s |
| Start | 0.11–0.12 s | 0.18 s |
| Until reconnected clients commit, by subtraction | 0.3 s | 0.2 s |

- Every client reconnects and fills its catalog caches. A move in 0.3 s needs sessions that survive it, or a target that has
  started before the source stops.
- Two takeovers of the first run kept none of their 18,309 preloaded pages, and the others that were examined kept 37 to 79%.
- A successor read its changed pages again every 10 s, from the same page node as the writer.

[move-gap.md](move-gap.md) continues with all three.
