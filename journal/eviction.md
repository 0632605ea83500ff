# Evicting written pages with stock WAL

**Problem.** A compute must stay within a disk budget, so it has to drop pages that it wrote and fetch
them again. Stock WAL does not describe a page completely: it omits command IDs, speculative tokens and
B-tree cycle IDs, and some index builds log their pages only at the end. A fork of PostgreSQL can add
those to the log. An unmodified binary cannot.

All figures here come from a shared, loaded 32-core virtual machine, from single runs of a development
build. Counts are reliable; times show only the direction.

## Options

| Rule | Result |
|---|---|
| Drop a page once its log is ingested | Wrong. A cursor that should count 1 row counted 78,184, and three cursors that should sum to 1,000, 2,000 and 3,000 all returned 3,000 |
| Also wait for transactions that have an ID, but not for the others | Wrong. The index-build test hung, and a database made by `file_copy` refused connections |
| Wait for every running transaction | Right, but one `pg_dump` or VACUUM would pin every later write. Not built |
| Wait for transactions with an ID, and for all only on pages that need it | Right. One open write transaction still pins every later write |
| The same, and while a barrier stalls, drop the pages on which no running transaction depends | Chosen |

The first two rows were planted in the finished code, to see that the tests notice. The test of upserts
racing with VACUUM passed under both, so it does not prove the rules for speculative tokens and cycle
IDs. Two later tests do: each blocks the operation while the host evicts. With the token's rule
removed, the upsert fails with "attempted to kill a non-speculative tuple". With the cycle ID's, an
index-only scan counts 1,611 rows of 1,509. The regression and isolation suites were not run with these faults.

## One open transaction

With the fourth rule, answers stayed right and the disk stayed bounded, but every written page went to
a spill object, and every later miss on it cost an object-store request. The comparison: pgbench
simple-update at scale 30 with 32 clients, a budget of 128 MiB, and one open transaction that has
created a table.

| | Pages spilled in 22 s | Mean miss | tps in three 7 s intervals |
|---|---|---|---|
| Fourth rule | 40,947 | 11.1 ms | 2,946; 1,605; 1,262 |
| Chosen rule | 0 | 3.9 ms | 2,240; 2,607; 2,709 |

The check of a page's content runs in the host, and only while a barrier is stalled, so the write path
pays nothing. Classifying at write time was rejected: a backend would need the list of running
subtransactions for each write.

Three faults were planted in that check. Random transactions with cursors caught the one that ignores
`xmax`. They missed the two that ignore the combo flag and multixacts, so those cases have a scripted
test, which catches both.

Reading the code for cases where "ingested" is not enough found three exceptions, all now pinned:
pages copied by `file_copy`, unlogged GiST pages whose init fork does not exist yet, and shared
catalogs, because page nodes defer the mark of DROP DATABASE.

Under this rule, a load that was not its transaction's first command still spilled.
[page-patches.md](page-patches.md) replaces it.

## Wrong guesses

- *The budget covered everything that an idle transaction can grow.* It did not cover `pg_subtrans` and
  `pg_notify`, each up to 8 GB, or dynamic shared memory files. The SLRUs are now virtual files.
- *A passing suite means that ingest works.* Spill objects can replace a page node that has stopped
  ingesting, without any error. The suites now end by opening a branch.
- *A budget per compute protects the disk.* Budgets are overcommitted, so there is also a reserve for
  the whole host.
- *Saved state is valid only directly after its checkpoint.* A start that was fenced before it served had
  already appended its own checkpoint, and the next start emptied the unlogged tables. Accepting any
  run of checkpoints would be wrong too, because a client can change an unlogged table without a
  durable record. So such a start now commits before it serves.
