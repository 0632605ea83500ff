# SQL semantics after a crash, a suspend, eviction and a restore

The question: can a tenant get a wrong answer with plain SQL where PostgreSQL relies on a real
checkpoint, on end-of-recovery work, or on a change that WAL omits? A model that had not written the
code read `pg-boot`, `block-cache`, `compute-storage` and `pg-ingest`'s translator, checked suspects
against PostgreSQL 15.18's source, and ran the cases below. It found one fault.

## The fault: a copied unlogged index lost pages

```sql
CREATE UNLOGGED TABLE u (t text); CREATE INDEX ON u (t);
-- bunting compute restart --kill
INSERT INTO u SELECT repeat(md5(i::text), 8) FROM generate_series(1, 100000) i;
CREATE DATABASE second TEMPLATE app;
```

Under continuous eviction, an index scan in `second` returned 0 of 100,000 rows, without an error.

1. The host recognizes an unlogged relation by its init fork, which PostgreSQL creates last. Until
   then, only an LSN below 1000 keeps such a page pinned.
2. After a crash or in a copy, the main fork reads as the init fork. Its pages are logged, so they have
   real LSNs, and changes of an unlogged page never replace them.
3. `STRATEGY wal_log` copies those LSNs. If the copy lasted long enough for the rule for long
   transactions, the sweep took the B-tree's metapage for a logged page and dropped it.
4. The next read got the init fork's metapage, which describes an empty index.

| Option | Result |
|---|---|
| Pin every index page while a barrier stalls | Not built: a large B-tree build would spill |
| Pin every written page with an LSN from before the start | Not built: a long scan that sets hint bits would spill |
| Reset the LSN to 0 when an init page becomes a main page | Not built: GiST treats 0 as "not visited yet" |
| Reset it to 1, as in a GiST build | Chosen. It covers every access method |

Two other sources give an unlogged page a high LSN. GiST's counter was already handled. Before 15.16,
BRIN logs some empty pages of an unlogged index, so regular BRIN pages now wait for running transactions
too. That case comes from the release notes and was not reproduced.

Before the fix, `database_copy_keeps_an_unlogged_index_that_a_crash_reset` lost the rows in one of two
runs, because the loss depends on the sweep's timing. It therefore also checks the metapage's LSN.

## Cases without a finding

These ran before the fix, on two clusters: one with continuous eviction and 2 MiB of shared buffers,
the other with small disk budgets.

| Case | Check |
|---|---|
| 262 rounds of random SQL on logged and unlogged tables with B-tree, hash, GIN, GiST, SP-GiST and BRIN indexes: savepoints, rollbacks, `SET LOGGED` and `UNLOGGED`, `TRUNCATE`, `COPY FREEZE`, `CLUSTER`, `REINDEX`, `VACUUM` and `VACUUM FULL` (also of mapped catalogs), `ALTER SEQUENCE`, large objects. 238 of them ended with a kill, a suspend or a branch (each also with an open transaction), a restore of the previous copy, a shard split (six), or a database copy by either strategy that reused a dropped database's OID | Row checksums; the row count through each index; `amcheck`; `pg_visibility`; no duplicate key |
| Four writers with serializable transactions, subtransactions, row locks and `NOTIFY`, beside `VACUUM`, `REINDEX CONCURRENTLY` and `REFRESH MATERIALIZED VIEW CONCURRENTLY`. Four kills, four suspends and eight restores under that load | Whole transactions only; equal counts through six indexes; the sequence is ahead of every row |
| A logged and an unlogged table of 133,000 blocks on two shards, truncated by `VACUUM` below the 1 GiB segment boundary and extended past it, with suspends between and a kill at the end | Counts, sums and sizes |
| Unlogged rows through a suspend with an open transaction, and through password rotation, a shard split, promotion and undeletion, each running and suspended | Counts |
| One commit with 700,000 subtransactions, whose record exceeds the WAL ring, then a kill | Count |
| A restart after `ALTER DATABASE ... SET default_transaction_read_only` | Starts, and keeps unlogged rows |

The random rounds did not hit the fault above, probably because their indexes were too small.

## A wrong guess

One random round failed with `could not read block 5 ... read only 0 of 8192 bytes` directly after a
suspend, which looked like a wrong size in the saved state. Stock PostgreSQL 15.18 fails in the same
way, with no restart:

```sql
CREATE TABLE t (s point); CREATE INDEX ON t USING spgist (s);
BEGIN; TRUNCATE t;
INSERT INTO t SELECT point(random(), random()) FROM generate_series(1, 1500);
TRUNCATE t; COMMIT;
-- In a new session, the same INSERT fails.
```

The second `TRUNCATE` works in place, and the rebuilt index apparently keeps its cache of last used
pages.
