# Compressing the log

## Problem

Nodes sent 5.6 bytes for each byte of log, and the two copies that cross zones were the largest cost in the fleet's
sizing. The targets were 3.2 in total and 1.1 between zones: 0.55 for each copy, with all protocol bytes in both directions.

## Codecs

A slow tenant's frame is one transaction. These are frames cut at the commits of archived WAL, compressed through Python
bindings on a loaded machine. Cells are the compressed share, and in parentheses the same with masked record headers.
Times are for one ledger transaction.

| Codec | Ledger, 2,631 bytes | pgbench, 521 bytes | 64 of pgbench | µs |
|---|---|---|---|---|
| LZ4 | 0.590 (0.575) | 0.669 (0.574) | 0.472 (0.265) | 4 |
| zstd -1 | 0.534 (0.520) | 0.634 (0.535) | 0.319 (0.183) | 5 |
| zstd 1 | 0.531 (0.517) | 0.553 (0.451) | 0.287 (**0.165**) | 11 |
| zstd 3 | 0.525 (**0.508**) | 0.547 (**0.445**) | 0.286 (0.162) | 14 |
| zstd -1, dictionary of the other workload | 0.537 (0.515) | 0.591 (0.445) | | 9 |
| zstd 1, dictionary of the same workload | 0.470 (0.442) | 0.380 (0.236) | | 13 |
| zstd 1, one stream for all frames | 0.458 (0.437) | 0.385 (0.227) | | 12 |

Level 3 compresses frames up to 4 KiB, and level 1 larger ones. A fixed dictionary gains little unless it is trained on the
benchmark. A stream, or a dictionary for each log, would save another 13 to 49%, and neither was built: a member may start at
any archived position, and a truncation, a trim or a relocation can remove any earlier frame.

**Masking** replaces each record's checksum, back pointer and transaction ID by zeros where they are predictable. The first
version protected the WAL with a CRC-32C, and a test that flips every bit of a payload got other WAL with the right
checksum. Unmasking recomputes the damaged record's own CRC-32C, and bytes followed by their CRC add a constant to an
outer CRC of the same polynomial. The outer one is now CRC-32.

**Protocol bytes.** At 0.51 for the payload, about 100 bytes remain for each commit and member: for the append, its frame header,
its acknowledgement, and a share of the commit notices and renewals. A typed compact encoding would have ended the evolvable
one. Each message is instead a byte patch of its session's previous one, and an append takes less than the 32 bytes of a frame header.

**The archive** decompresses frames and compresses blocks of 1 MiB, as before. That is 0.45 instead of 0.54, and no new format.

## Zones

Readers chose a member by the branch's ID, so two thirds of ingest crossed zones. After 200 ms of silence they polled all three,
so a slow log was sent three times. The other members now only say whether they have more.

A tenant's home zone comes from a hash, not from its page node's current zone. If computes followed the page node and the page
node its compute, a rebalance could never fill a new zone.

Reading pages from a standby in the compute's zone was not built. A compute cannot tell whether the standby is warm.

## Result

`bunting bench traffic` on one machine with `--zones 3`, one run each. Bytes for each byte of log, without TLS and TCP:

| Load | Replication | Ingest | Archive | Total | Between zones |
|---|---|---|---|---|---|
| `--active 150 --rate 1950` | 1.64 | 0.54 | 0.45 | 2.62 | 1.09 |
| `--busy 1 --busy-rate 4000`, with a standby | 1.47 | 0.98 | 0.48 | 2.93 | 0.98 |

Alternating runs of `bunting bench --accounts 5000 --duration 3s`, at load averages of 38 to 84:

| | Before | After |
|---|---|---|
| Commit p50 of one client, ms | 0.92, 0.97, 0.89, 1.08 | 0.97, 0.88, 0.90, 0.93 |
| Log thread's CPU at 10,700 to 13,300 tps | 36%, 36%, 35% | 41%, 38%, 42% |
| Page node, µs per commit | 25, 23, 27 | 38, 27, 31 |
| Load of `bench pgbench --scale 30`, s | 4.85, 4.37 | 4.11, 3.93 |

## Pages

The busy tenant also sent 2.1 bytes of pages between zones for each byte of log, although its data fit in its shared buffers.
Placement was the first guess, but its compute and page node shared a zone. The source is its successor in another zone,
which reads every changed page of the working set every 10 s. That is unchanged.

Page responses between machines are now compressed with zstd -1. At $20 a TB, saving 4 kB is worth about 6 ms of a core.
The figure above precedes that. In a later run, the successor's 40,107 pages (329 MB) took 86 MB, which was still 1.0 for each byte of log.
