# Read replicas that are never stale

## Problem

A tenant had one compute for all its reads. A stock standby lags, so an application cannot read its own writes there.
`synchronous_commit = remote_apply` removes the lag, but makes every commit wait for the slowest standby, and each standby needs a copy of the data.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who waits | The reader, for a read index from the log's quorum | The writer: a stalled replica would stop commits |
| Running transactions at the start | A key in the layers with deltas from standby records, filtered by `pg_xact` at the start | A set in the ingest checkpoint, which would cost every record a lookup and exists only at the latest position. A shutdown checkpoint, after which open transactions count as aborted |
| The link from the prefix to the real log | A last record of the real one's length | Patching `xl_prev` and the checksum of the first real record, which can span messages |
| An undecided read index | Announce it if the quorum holds it under its term; after 2 ms, reach the head | Always reaching the head, which relays frames beside a busy writer. Waiting for a quiet writer, which takes 20 to 40 ms |
| A term above the grant | Ask a controller | Trusting the generations that successors have reserved: a fence can reuse one |
| The writer's `max_connections` and similar limits | Redo clears them in the record | Restarting the replica with the writer's values. A real overflow is a loud error |
| Feedback | Sampled every 20 ms, and sent to the writer's host | The walreceiver's, which comes at most once a second, and would keep a second of each hot row's versions |
| A durable commit that the writer does not show yet | At first stated in the guarantees, and [later fixed](bugs/writer-lacks-commit-of-replica.md) | Closing the gap needs a call to the writer in each round |

The rejected options were not built, so they have no numbers.

## Failures

The first feed cut its messages every 256 KiB. Redo then reported a wrong checksum and stopped the walreceiver, at any bulk write. For a record that
continues on the next page, PostgreSQL copies the rest of the first page without waiting for it. So a message must end on a record or a page.

Redo at first used a session's readahead. A start prefetches 4 blocks of each large relation, and redo of those 4 opened a window.
Its blocks then counted as cached, so redo read them and extended the window: a `DELETE` over 89 blocks read all 89. Without readahead it reads at most 4.

That also hid a planted bug, which publishes a block before the conflict is resolved. The test's table was always cached, so redo never used a placeholder,
whatever the table's size. The test now removes rows only from the ninth block, and finds 1,900 of 2,000 rows under that bug in 3 of 3 runs.

## Measurements

`scripts/measure-replicas WRITER_URL REPLICA_URL 2000 5`, with pgbench at scale 20 on PostgreSQL 15. The ranges cover three alternating runs of a debug build, on a 32-core
machine beside other load of about 65 runnable processes. Bunting's disks were in memory and the stock server's were not, so the commit times are not comparable.

| At 2,000 commits a second | Replica | Stock standby under `remote_apply` |
|---|---|---|
| Stale reads | 0 of 1,227 | 0 of 1,657 |
| Read after a write, median | 3.6–7.6 ms | 0.4–0.8 ms |
| Its p99 | 16–40 ms | 5–8 ms |
| That p99 above the writer's own. The target of 5 ms is **missed** | 12–23 ms | At most 1 ms |
| Short reads cancelled | 0 of 5,317 | 0 of 412,039 |

One cold start took 164 ms to the first result. Not measured: 15,000 commits a second, a large database, the rate of four replicas, and their cost to the writer.

A strict read costs a round trip to the log nodes' journal loop, a second one for the log, and
four wake-ups of processes; rounds do not overlap, so a request waits for 1.5 of them on average. The roofline is one round trip.
Next: answer the query on the log node's lease thread, overlap rounds, and keep the log reader polling between rounds.
