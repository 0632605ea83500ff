# Failure detection and repair

## Problem

Terms, generations and compare-and-swap make every takeover safe, so what is left is liveness: who
notices a failure, how soon, and whether a repair can be forgotten.

## Who detects

These options were compared by reasoning; only the last was built.

| Option | Cost |
|---|---|
| Nodes renew leases in the object store | An outage of the store would make every node look dead |
| A controller moves all work off a dead node at once | Thousands of catalog writes, most of them for idle branches, ahead of the active ones |
| **Controllers ping, and work moves when it is next needed** | Chosen. Only logs need a pass over all tenants, because their redundancy matters while they are idle |

A faster detector would gain little for a killed compute host: the successor waits up to 1.05 s for the
read lease anyway, and the whole failover takes about that long.

## Nodes that answer pings but cannot work

The first version knew only unanswered pings and a compute host's wrong clock. Each of these then
needed an operator: a log node with a stalled disk or a wrong clock, a compute host cut off from the
log nodes but not from the controller, and a paused postmaster on a healthy host.

For partitions, the first idea was to let a stalled compute ask to be moved. That cannot tell which side
is at fault, and moves computes back and forth when a log node's disk is full. Instead each host reports
which storage nodes it cannot reach, and the controller blames the minority side. A report counts only
against a node that has answered the controller for 3 s, or every restart of a page node would look like
a partition for a moment.

A page node that reached everything but the log nodes was the last such case. It now sends the same
reports. It is marked down only if another page node is better off, because following the archive is better
than nothing. Detection alone would move nothing while a compute has all its pages cached, since shards move
on request, so a compute also asks when its page node is 2 s behind.

## Repairs that could be forgotten

Found by reading the first version, before it had run:

| Case | Fix |
|---|---|
| A pass ran while the only spare node was briefly down, found nothing to do, and was recorded as complete | Whether a node answers is part of the hash |
| A pass was interrupted in a joint configuration, and the topology went back to the recorded one | The record is cleared before a pass starts |
| A drain with no node to take over reported success | That counts as a failed tenant |
| A pass began 1 to 2 s after a change, so that all controllers had seen it | One pass starts at once, and a second one after 2 s is recorded |
| Page nodes never heard of new log members, and would have followed the archive 10 s behind | The compute passes each new configuration on |

## Found by the fault test

- **A start waited 30 s for a paused page node**, although the shard had moved after 0.8 s. A start now
  asks for a new spec after 400 ms, and begins again if its shards have moved.
- **A restored copy never opened.** During a short partition it was placed on two drained, destroyed
  nodes, which ranked the same as nodes that were down for a second. Refusing to create a branch without
  two live members would be simplest, but then the nearest reachable instant would not be restorable
  during a loss of quorum. Placement now skips draining nodes and prefers those that were up last.

## Wrong guess

Recovery was expected to need tuning, but the first run of `bunting bench failover` met every target. Its
worst figure was a gap of 28 ms, with a p99 of 119 ms, while a wiped log node was repaired. The benchmark
deleted the wiped journal from the disk that all log nodes share, and now renames it instead.

## A small cache in 0.1.0

With a compute whose cache is too small for its data, commits wait for the page node's takeover. At 3,000
transactions per second on a shared, loaded machine, in three runs of commit 8d4d2dc, they stopped for
0.9, 1.1 and 0.9 s when the page node was killed and for 2.2, 2.0 and 1.9 s when it was paused:

```
BUNTING_DISK_BUDGET=32MiB bunting bench failover --accounts 50000 --rate 3000 --clients 32 \
    --duration 3s --shared-buffers 32MiB --fault page-killed,page-paused
```
