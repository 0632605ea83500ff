# The speed of undo and diff

## The problem

[The first engine](undo-engine.md#speed) needed 6–11 s for 10,000 scattered deletes, and 80 s with an empty
page node. At 20 GB, an earlier version took 102 s. The guess was a plan that scans a whole table, or locks on hot
parent rows. `auto_explain` at 2 GB showed only index searches in that undo, and in samples of
`pg_blocking_pids` no commit waited for it. The run at 20 GB was not profiled.

**Roofline.** In a large table, each restored payment needs seven pages of its own: its old heap page in the
snapshot and again on the branch, three index leaves, and the invoice with its leaf. So the undo needs up to
70,000 pages, and 3 s need more than 23,000 pages a second beside the source's own misses.

## Changes

The figures are single runs on the dense tenant at 2 GB, on a shared 32-core machine with a load average of 15 to 100.
Counts are more reliable than times.

| Cause | Change | Before | After |
|---|---|---|---|
| The insert's uniqueness check read each deleted row's heap page, one miss at a time | The shim prefetches the rows that had an inserted unique key | `INSERT` 6.0 s | 1.8–2.2 s, and 800 misses among the undo's 55,000 fetches |
| The checks of unique indexes read the same pages as the insert | The first attempt leaves them to PostgreSQL | 28,000 reads, 1.3 s | None |
| An updated row was locked, copied to a temporary table and then updated | One `UPDATE` where no action can depend on another | 55,000–83,000 rows/s at 1.3 GB | 85,000 rows/s |
| Nothing prefetched a join by `ctid`, so the changes were sorted by it | The shim prefetches such joins | `UPDATE` of a million rows 6.1–6.7 s | 5.0–5.9 s |
| `record_image_eq` forms two records per comparison | Types whose equality is that of their bytes use it | 79,000–103,000 rows/s | 114,000 rows/s |
| The planner expected one hash bucket per key, and sorted the table on disk (850 MB) | No sort, and common types are hashed without a conversion to text | Full `diff` 5.6 times one scan at 1.3 GB | 3.9 times |

PostgreSQL's own hash functions cannot be used for every type: they ignore a numeric's scale and an array's
dimensions, and fold a 64-bit value to 32 bits before they apply the seed.

**Costs.** An undo that meets a taken unique value now writes rows before it rolls back and repeats. An undo of
independent updates that ends with a conflict rolls back updates, where it only had locks before. Both leave dead rows.

## Results

```sh
bunting bench dense --running --size 2GB --rate 500 --clients 32 --warm-up 8s --phase undo,bulk-undo,diff,cold-undo
```

The first run after the changes lacks the fourth and fifth, and the second lacks the fifth. The versions were not alternated.

| Undo of | Before | After | Source's commit p99, during / before |
|---|---|---|---|
| 10,000 scattered deletes | 9.0 s | 4.7, 2.0, 2.6 s | 1.7, 2.0, 1.4 |
| The same, with an empty page node | 80 s at 1.3 GB, with an older page node | 9.6, 19.6 s | 0.6, 0.7 |
| 10,000 scattered updates | 16.5 s at 1.3 GB | 2.1, 1.3, 1.4 s | 3.1, 2.7, 1.7 |
| A million deletes | 160,000–173,000 rows/s at 1.3 GB | 158,000, 169,000, 192,000 rows/s | 1.4, 4.5, 3.1 |
| A million updates | 55,000–83,000 rows/s at 1.3 GB | 85,000, 79,000, 114,000 rows/s | 2.6, 1.5, 1.3 |

With 96 clients and no rate limit, the scattered deletes took 24 s at 2 GB, and 20, 4.4 and 17 s at 1 GB. In
the last run, 86% of the active backends waited for a page. The source's p99 was already 78–374 ms before the undo,
and 1.2 to 7.7 times that during it. The undo has no priority over those reads.

## Tried or considered

| Option | Result |
|---|---|
| Finding updated rows by key instead of `ctid`, to get prefetch | Built in a4dd8fe, and removed by 1a947ea, which also serves tables without a key |
| Reading all pages before the transaction | Not built again: 55,000 pages exceed the cache, which is why [the first attempt](undo-engine.md#speed) failed |
| A savepoint instead of a second attempt | Not built: an update in a subtransaction of a row that its parent locked creates a multixact |
| One scan for a full comparison | Not built. Hashing takes twice a plain scan, and a second scan finds the unequal buckets' rows. Avoiding it needs memory for each row |

## One read of the parents

After page channels, the statement log of an undo of 10,000 scattered deletes at 2 GB, at a load average of 85, showed where its 4.3 s went:

| Step | Seconds |
|---|---|
| Set-up, two snapshot computes, and reading the old rows | 0.9 |
| Locking the parents | 0.8 |
| Reading the same parents again, for their `xmin` | 0.7 |
| Starting the earlier snapshot again, and comparing the changed parents | 0.5 |
| `INSERT` | 1.2 |

The lock now records each `xmin`, so only parents that changed since are read again, and the earlier snapshot stays running. The second read left the log of statements above 100 ms.
Three later runs took 2.5, 3.9 and 2.7 s, but at a load average of 33, so their difference is not the change's gain. The third followed a restart of the compute, and was no slower.

What remains is one backend that takes about 55,000 pages into its buffers. Reaching 1.5 s needs several backends in one transaction, which PostgreSQL does not offer, or fewer pages.
