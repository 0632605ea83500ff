# The log node's journal and disk identity

This entry was written after the design, from the code and its tests. The options that were not built
have no measurements.

## Problem

A log node holds thousands of logs, of which a few are busy. It has to make each group of commits durable
with one write, and after a restart it has to know whether it still holds all that it acknowledged. Two
failures look alike on the disk and need opposite answers:

- Power loss tears the last write **on every node at once**. If that cost a node its membership, no
  quorum would be left.
- A flipped bit in the last write damages **an acknowledged commit**. If the node took that for a torn
  write and dropped it, it could outvote the only other copy.

## One journal

| Option | Cost |
|---|---|
| Files and an fsync per log | One fsync per active log, and open files for idle ones |
| An existing Raft log store | Indexes entries, not byte ranges of WAL |
| **One journal of recycled, preallocated segments** | Reclaiming has to copy the state, and sometimes the frames, of slow logs |

## Telling a torn write from damage

| Option | Why not |
|---|---|
| One checksum per batch | Both cases are a checksum mismatch |
| Report the last batch as unknown, and ask the peers (the starting design) | Adds a third answer to every quorum rule, and needs all three nodes when two are unsure |
| A second write that marks the batch as complete | Doubles the latency of each commit |
| **A checksum and a sector number in each 512-byte sector** | Chosen: 16 of 512 bytes, and no second write |

A disk writes a sector whole or not at all. A torn batch therefore has a sector that is intact but old,
while damage leaves one that is not intact. The node decides alone, and the protocol has no "unknown".
The assumption can fail in two ways. A disk that garbles a sector when it loses power makes the node take
a new identity, which is safe. A disk that acknowledges the very last write and then loses it looks
torn; that is a rollback, and is left to confirmation.

Two details are needed for this to hold, and each has a test. Batches are whole 4 KiB blocks, so that a
write never shares a physical sector with acknowledged data. And recovery erases a torn batch, because
two torn writes at one position could otherwise add up to a batch with valid checksums.

## What damage costs

Repairing single entries from the peers would keep the node's other logs. It needs a second transfer
protocol, and a damaged entry does not say which log it belonged to. Instead any damage ends the disk's
identity, and membership change, which a dead node needs anyway, copies each log again. Only the
unarchived end is copied: 1,109 idle logs took 13 s, at the default limit of 100 per second (shared,
loaded machine).

## Detecting an old disk

This design was later replaced, in commit e784c7f: see [rollback.md](rollback.md).

An old copy of a disk is internally perfect, so the evidence has to be elsewhere.

| Option | Why not alone |
|---|---|
| A new identity at every start | Power loss on all nodes would leave no member |
| A start count in the object store | Misses a copy taken since the last start, and a restart would need the store |
| Each acknowledgement recorded outside the node | A second round trip per commit |
| **Stamps, sent in the background to the peers and the store, and the writer's own memory** | Chosen; leaves a window of 20 ms to 0.5 s |

A sector number alone is not enough: the old copy keeps writing, and soon passes the witnessed sector. A
stamp therefore also names the start, with a random ID, and the disk keeps where each of its last 32 starts
ended.

At first any witness's answer admitted a restarted node. The fault test showed the cost: with stamp uploads
blocked, one peer paused and the other just restarted, an old copy voted and acknowledged commits were lost.
A peer that has restarted knows nothing, so its answer now counts only if all peers answer. That closes the
case in which the store is still down at the restart. If the store answers with an outdated stamp, an old
copy cannot be told from an ordinary restart. Closing that too would mean waiting for all peers after every
restart, so that one dead node and one restart would stop all commits.
