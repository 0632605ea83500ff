# Stalls and failures that were seen once, or only read

A model tried these again with a release build of ff8b5535, on 32 cores that other work kept at a load of 35 to 60. These runs are much smaller
than the first ones, so they exclude no cause that needs their size.

| Lead | What ran | Result |
|---|---|---|
| A [commit gap of 10.1 s](dense-fault-check.md) | `fault-test --tenants 8 --rounds 8 --rate 300 --dense-rows 20000 --dense-rate 200 diverge-log-tails` | Not reproduced. The longest gap was 3.1 s, and every promise held over 15,027 commits |
| [9.5 s](dense-at-size.md) and [12.7 s](standby-shards.md) beside a paused page node; [30 s of uploads after a split](dense-at-size.md) | `fault-test --rounds 2 --rate 300 --dense-rate 300 split-shards lose-page-replicas alternate-page-replicas` | The longest commit gap was 0.9 s, and none of 171 restores failed. Uploads and connections were not timed, so only the 12.7 s would have shown |
| The [timeout of `bench migrations`](release-figures.md) | `bench migrations --rows 100000` | No hang. All phases took 269 s at a tenth of the default size, so the timeout of 200 s was too short |
| A cancel breaks a temporary table with `ON COMMIT DELETE ROWS` | For 12 s, inserts into such a table with two indexes, and `pg_cancel_backend` every 0 to 10 ms | Reproduced: later inserts of that session fail with `could not read block`, 90 times on 15 and 103 on 18. **Stock PostgreSQL does the same**, 346 and 320 times, so it was left |
| Spilled layers use up descriptors | | [Reproduced and fixed](bugs/spill-files-use-all-descriptors.md) |

An independent model had seen no memory growth in a `verify` of 7.9 GB, and no queue on a busy row in two runs. [Both leads were run again](lost-machines-and-lock-queue.md).

## With connections and uploads timed

Another model ran 99fba4a9 in three zones, with one network namespace for each machine, at a load of 60 to 115. It inserted 1.2 million rows of 1 kB in batches of 25,000, and
split the tenant into 4 and then 16 shards meanwhile. Under 500 updates a second, it then paused a page node 15 times, and restored a copy at once each time.

| Lead | Result |
|---|---|
| 30 s of uploads after a split | Not reproduced. No batch took over 0.9 s. The only warnings were five of "closing the branch after a failed flush", as many as the splits had replaced shards |
| 12.7 s without commits | Not reproduced. Every second after the first had at least 444 commits |
| 9.5 s to connect to a copy | **Reproduced:** 9.4 s for the first restore, which directly followed the load, and 0.2 to 4.0 s for the others |

A second run sampled `bunting_page_ingested_bytes_total` during such a first restore, after 800,000 rows. The two other page nodes ingested 7.7 GB between the pause and the
connection, which succeeded after 12.1 s, as soon as they had finished. So the stall is the takeover: each shard's new owner ingests from that shard's last flush, and with more
shards a flush comes after more log. That is the [calculated cost](dense-at-size.md#what-remains) of a takeover. It stayed within the promised minute, and was left.
