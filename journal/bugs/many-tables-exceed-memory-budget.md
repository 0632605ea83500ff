# Tens of thousands of tables took a page node past its memory budget (partly open)

**Found by** an independent model. This is what two earlier fixes left, for [relation sizes](relation-sizes-in-every-shard.md) and for [the history](history-of-dropped-database-memory.md).

**Causes.**

1. Each shard kept every fork that its log had named in its own hash table, until the branch closed.
2. A listing described up to 1,024 commits at once, whatever their size. One that creates 500 tables has about 6,000 catalog rows.
3. Each row of a catalog at the head was also in two ordered maps, as a hint and as a known version.

**Fix.** A shard merges its table into the shared buckets. The checksum of a change decides when, so all shards merge at the same position and share the result, wherever they started.
A limit of 262,144 forks for all shards together is the fallback. A listing has at most 32,768 catalog rows in flight, and looks the head's rows up where they are.

**Result.** Debug builds with a budget of 512 MiB, on a loaded machine. The second and third causes were not measured apart.

| Resident MiB | Before | After |
|---|---|---|
| 20,000 tables on 64 shards, with 12 copies | 707; 728 | 583 |
| The same, 10 s later | 618; 598 | 451 |
| Peak of `history` after the drop of 40,000 tables | 557 | 441 |

**Cost.** In the first workload the page node used 50 CPU seconds instead of 45. Ingest is far behind there: in one more run of the new build, at a load average above 400, the first copy timed out after 55 s.

**Still open.** Each copy on 64 shards adds about 9 MiB, which was not profiled. A listing still holds `pg_class` of the head once. No test shows either, because both take minutes.

**Tests.** `shards_share_the_forks_that_their_log_has_created`, `merges_change_no_block_count` and `commits_in_flight_are_limited_by_their_catalog_rows`.
