# Standby shards

## Problem

A page node's successor started with an empty disk. A 7 GB tenant ran at a tenth of its rate for 25 s, and
that time grows with size. `bench failover` hid it, because it timed one page.

## The join

A standby ingests the log itself, and must drop its own versions when the owner publishes the same range.
[layer-layout.md](layer-layout.md) records how that once shortened a restore: some values depend on batching.

| Option | Verdict |
|---|---|
| Cut index chunks at fixed LSNs | Not built. Four indexes would change, and every later one would have to keep the rule |
| Ingest again from each new durable LSN | Not built. At 40 MB/s a flush comes about as often as it takes to publish one, so ingest would cost twice |
| Store the standby's versions after a takeover | Rejected: it makes an inexact join durable |
| **Join pages only, and never store a join** | Chosen |

Page versions depend only on the log, which every branch point already relies on.
`pages_and_boot_states_join_at_any_record_boundary` compares every page across 40 joins inside batches. The price
is that restores, history and undo still wait for a takeover.

A boot just above a join first failed with an error. The standby's chunk of the record index is stored at its start,
below the join, where the view hid it, and the owner's chunk ends at the join. One memtable or staged run holds a whole
append and stays until all of it is published, so that read now looks below the join. No stored byte changed.

A standby downloads new runs before it installs their manifest. In the other order, an outage that began just
after a flush would find it without the most recently changed pages.

## Hedging

A failure detector needs hundreds of milliseconds to be right; a repeated request may be wrong for free. The delay
follows the measured latency, so overload does not double the requests. At 3,000 tps on a loaded machine, about 80
requests a second were repeated, for about 9,000 pages a second. A small read's bound of 100 ms is a guess.

## Measurements

`bench failover --size 1GB --rate 3000 --duration 3s --zones 2 --method get --bandwidth-mb 200`, one run per row,
on 32 shared cores at a load average of 35 to 170. Cells are lost seconds, and in parentheses those of the 3 s
before the fault. Nothing was measured at 15,000 tps or on separate machines.

| Setup | Killed | Paused | Drained |
|---|---|---|---|
| No standby, files in memory | | 2.97 (0.01) | |
| First version, shared disk | 0.05 (0.02) | 1.71 (0.48) | 0.93 (0.26) |
| The same, 2,000 tps | | 0.83 (1.06) | 1.55 (0.58) |
| Final, shared disk, higher priority | 0.02 (0.02) | 12.72 (0.29) | 0.54 (1.70) |
| Final, files in memory, higher priority | 0.08 (0.03) | 0.27 (0.06) | 0.08 (0.02) |
| The same, `--during-store-outage` | 0.02 (0.02) | 0.09 (0.01) | |

With files in memory, p99.9 through a pause was 3,255 ms without a standby and 121 ms with one. In the run that lost
12.72 s, the standby served the full rate for the first 2.5 s. The slowdown then also delayed an unrelated
process that wrote to the same disk, and outlasted the fault, so the disk is the likely cause. That is not proven.

## What failed

- **A promoted standby went cold.** Reads moved to the owner instance once it had caught up with the log. That instance
  starts at the latest manifest, of which 27 MB were not on disk, and reads halved for a second. They now move only
  when it lacks no more than the standby instance.
- **A takeover did not happen within 1.7 s of the diagnosis.** Hedging hides the failure, and the compute asked a
  controller only every 2 s. It now asks again sooner after a failure.

## Placement

Separate thresholds for adding standbys, moving for bytes and moving for reads can undo each other. One cost of
the whole assignment cannot, since each move lowers it by a margin. Nodes are charged by the catalog, because a node
that is still downloading would look empty. A test varies each figure by 2% for 400 rounds and requires that the last
200 change nothing. A shard's size varies up to threefold over an epoch, which can still move a standby on a nearly full
disk once per epoch.

## Planted bugs

A standby writes nothing, so it adds no transition to the log and retention models, and they have none for it.

| Bug | Simulation | `fault-test lose-page-replicas` |
|---|---|---|
| Own versions below the join are applied again | Seed 1 | Atomicity violated 42 times |
| Own versions are dropped before the owner has published them | Seed 0 | Missed with 2 MiB memtables, since no run was staged. With 256 KiB, durability violated 15,327 times |
| A standby compacts | Missed until standbys ran the steps of an idle close; then seed 30 | Not run |
| A takeover ignores the standby | Seed 5 | Not run |
