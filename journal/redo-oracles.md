# Proving redo

Redo for every resource manager was written from the on-disk and WAL formats before any test could run
it. One wrong byte is silent corruption, so the question was which oracles can show that there is none.

## Oracles considered

| Oracle | Sees | Misses | Used |
|---|---|---|---|
| After-images | Every page after every record | Page LSNs, `PD_ALL_VISIBLE`, GiST's split state, and everything without a block reference | Yes |
| Stock recovery, compared by file | All of those | Errors that a later record overwrites; only a few cuts are affordable | Yes |
| Stock recovery, compared by row on a running cluster | Boot, SLRUs, the compute's files, and the branch's own later log | Bytes that no query reads | Yes |
| After-images read through the layers | Also the store | Up to 256 deltas for each of several million comparisons | No: the file comparison covers the store |
| One hot standby that advances through the cuts | No repeated recovery | Open transactions' exclusive locks block the queries | No |

## What the after-images showed

The first run found no difference, over 10.5 GB of WAL from the regression suite and 8.1 GB from the
isolation suite. The test deletes each segment once it has checked it.

The two suites left 13 of the 82 record types unused, among them `Gin DELETE_PAGE`, `Gist PAGE_DELETE`,
`Hash MOVE_PAGE_CONTENTS` and generic WAL. One script for each access method now covers all types without
the suites. Four types need `wal_level=logical` or `wal_log_hints`, and one needs `wal_level=minimal`.

PostgreSQL's heap mask erases all lock and multixact bits of a tuple that is not frozen, so it would not
notice a wrong row lock. Ours erases only the hint bits and the command ID, and redo passes that too.

Line coverage of `pg-redo` over these workloads left three paths that are not errors:

| Path | Result |
|---|---|
| A second bitmap page in a hash index | It needs 32,768 overflow pages. One run with 15.5 million rows equalled stock recovery. It took 130 s, so it is not in the suite |
| A freed hash overflow page with a successor | Never reached: VACUUM frees a chain from its end |
| An SP-GiST placeholder during a build | Never reached: a build logs only page images |

Three failures appeared only in some runs. All were the test's:

- **Stock PostgreSQL wrote a record with a wrong checksum.** A hash record that deletes or moves tuples
  names the bucket's first page without locking it. With `wal_consistency_checking` that page gets an
  image, which can change between the checksum and the copy. The test now repairs the checksum of such a
  record and of no other. Without that setting the block has no image.
- **An all-frozen bit was set in our map and not in the primary's.** The test did not apply truncations,
  which have no block reference.
- **The regression suite hung,** in two of about ten runs. I suspected the lock with which the checker
  pauses the suite. `pg_stat_activity` of a hung run showed a query behind a prepared transaction
  instead: `COMMIT PREPARED` reads its record back from the WAL, and the checker had deleted the segment.
  It now keeps segments while a transaction is prepared.

All of that ran on PostgreSQL 15.20. On 15.18, GiST pages differed in one bit after VACUUM: that version
still sets `F_TUPLES_DELETED`. No code in either version reads it, contrib included. Matching both would
need the writer's minor version in the log, for no observable effect, so the oracles mask the bit.

`make test-cuts` also failed on 15.18, at 10 of the first 95 cuts: stock recovery left unlogged sequences
without a row, and our branch had the right one. 15.20 fixes that by flushing the init fork in redo. The
oracle now recovers twice, which gives the right row on both versions and keeps the comparison whole. The
lesson is to run the suite on more than one minor version; `BUNTING_PG_CONFIG` selects it.

## What stock recovery showed

Ten random cuts of the regression suite's WAL were equal in every page. The comparison masks the padding
after items. That mask first applied to all pages; it now applies to heap pages only, as PostgreSQL's does.

On the cluster, `pg_amcheck --parent-check` failed at three cuts, all directly after a
`MARK_PAGE_HALFDEAD` record. The test now runs it on the stock server too and accepts only identical findings.

With that, `make test-cuts` passed 200 random and 71 special cuts of 680 MB of WAL, in 29 minutes on a shared,
loaded machine. Stock recovery had a finding at three of them: one half-dead page, and twice an expression
index of the regression suite whose function `pg_amcheck` cannot resolve.

A second look found that rule too weak. Stock recovery replays the compute's own log, so damage that the
compute logged would appear on both sides and pass. A finding also ends the check of its index, and was
accepted even after VACUUM. A finding must now also be absent without `--parent-check`, and after VACUUM.

Three faults were in the system, none of them in redo:

| Fault | Fix |
|---|---|
| After a record had stopped ingest, a restore to just before it failed. The search waited for the next commit to learn that it was later | The page node reads that commit's time from the record headers of the remaining log |
| The operator's superuser could create an in-place tablespace, which stopped ingest for good | The preload library refuses it |
| The operator could set `wal_compression` for all computes, with the same result | The setting is fixed |
| The operator's superuser could still `SET wal_compression` in a session. No tenant role could | The preload library makes the setting read-only. Decoding pglz, LZ4 and zstd images was not built: without `full_page_writes`, only bulk operations log images |

## Fuzzing

Random bytes almost never pass a checksum or form a page, so the targets repair checksums, and their seeds
are real records with the pages that they apply to. Each input may allocate 64 times its length, plus
256 kB in redo and 4 MB where serde reserves memory for a sequence.

| Target | libFuzzer inputs | Minutes | Failures |
|---|---|---|---|
| `redo` | 15.3 million | 15 | 0 |
| `delta` | 22.9 million | 15 | 0 |
| `wal` | 2.6 million | 8 | 0 |
| `layer` | 6.1 million | 8 | 0 |
| `archive` | 15.0 million | 2 | 0 |
| `frame` | 14.9 million | 2 | 0 |

The allocation count covers Rust's allocator, not zstd's own. The records that change no page (commits,
SLRUs, databases) have only a seeded test, `accepts_or_rejects_random_main_data_without_a_panic`.
