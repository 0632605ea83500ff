# The row engine of undo

## The problem

The script of `diff --sql` in 0.1.0 committed wrong data with exit code 0: it fired triggers again, reverted
later writes, and ordered rows by foreign keys, which fails for a cycle. Two snapshots cannot tell a mistake
from an intended write, so the fix had to start from the commits.

## Decisions

The alternatives in this table were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which rows changed? | Pairs of `ctid` from the log | Comparing changed blocks by `xmin` and `xmax`. It cannot pair the versions of a row that has no key or whose key changed, so skipping one half duplicates the row |
| Where are conflicts found? | In SQL, over temporary tables | In the controller, which would need every type's equality, index expressions and a sort on disk, and a second implementation for scripts |
| How do values travel? | Text `COPY` | Binary `COPY`: some types have no binary form, and a script needs text anyway |
| What is a preview? | The real transaction on a snapshot compute | A rollback on the branch, which takes locks there |
| What depends on a skipped row? | One recursive query over recorded dependencies | Repeating the checks to a fixed point, which is quadratic for a chain |
| Has an undo committed? | A ledger row in the same transaction | A transaction ID in the catalog, which branches do not inherit |
| How is an update reversed? | `UPDATE` | Delete and insert, which needs no order, but makes a waiting concurrent `UPDATE` miss its row |
| How does a script carry rows? | `INSERT` | `COPY FROM STDIN`, whose lines psql runs as commands after an error |

## Wrong guesses

| Guess | What showed it | Now |
|---|---|---|
| A later change from `int` to `numeric` keeps values | A test with `USING cents / 100` | Any `ALTER TYPE` that rewrites is a conflict |
| A restored child is valid if a row with its parent's key exists | A new user with a deleted user's name got her rows | The child depends on its own parent |
| A dropped column's values can be matched by key | A reused key got the old row's value | Rows are followed through later commits |
| Text identifies a value | Exchanged enum labels, and a `regclass` after a rename | A conflict, and the OID |
| An update to equal values can always be dropped | A mistake that ran twice became a conflict | It stays if it may continue an earlier step |
| Refusing DDL confines tenant functions | A `CHECK` function copied another role's table | Functions run read-only as their owners |

## Large objects, references and sequences

| Fault | Rejected | Chosen |
|---|---|---|
| A large object was compared without a lock | Row locks alone: an append inserts a page and locks no row. A grant: PostgreSQL ignores write privileges on catalogs | A `SECURITY DEFINER` function that locks `pg_largeobject`. Readers wait too, because they take the writers' lock mode |
| A `regclass` in a composite type or a recreated column was restored by name | Always the OID: an object that the undo recreates has a new one | An expression per type that prints OIDs, and names only for recreated objects in recreated columns. In a surviving key column, a name would not match the stored OID |
| An expression could call `nextval` as the service role | Refusing it: `serial` columns need it. Marking the statement as trusted: a domain's check can hide a call | The shim refuses it for the service role, and such a default runs as the table's owner |

A deleted row comes back although a later row took its key and was deleted too. This is intended: the first
row was not written again, and its reversal violates no constraint now.

## Speed

All figures are from release builds on the dense tenant at 1.3 GB, whose compute cache is 65 MB, on a shared
32-core machine with a load average of 40 to 170. Unless a range is given, each is one run on an idle source.

**10,000 scattered deletes.** Reading the rows takes 0.35 s. The rest is the transaction's page misses: three
index leaves per row, and the referenced row with its leaf.

| Variant | Time |
|---|---|
| No prefetch; 16 sessions read the pages first | 13.3 s. The pages were evicted before their use |
| The same with a cache of 1 GB, after a restart | 5.7–7.0 s, against 7.5–8.3 s for the script, which has no such sessions |
| The shim's prefetch, and those sessions | 7.5 s |
| The shim's prefetch alone | 5.2 s |

So the extra sessions were removed; commit 31195bc deletes them. The checks became plain joins and the reads
`ctid = ANY`, which the shim hints. With the default `random_page_cost`, the planner scanned the table for each
unique index, in 0.5–0.6 s each and dirtying up to 11,000 pages, so the transaction sets it to 1.1.

**10,000 scattered updates** took 16.5 s, of which 14 s in the `UPDATE` itself, with about 4,700 reads outside
its scan. The likely causes are index inserts that nothing hints, and pinned pages that then spilled to the object
store. It was not measured again after spills moved to the host's disk.

**A million rows.** With the default `temp_buffers`, the temporary tables spilled to the object store, and an
update's undo had not finished after 5 minutes (unoptimized build, under load). With larger buffers, deletes took
5.4–7.8 s and updates 15.4 s. Half of an update's time was the statement that locks and compares. Locking in
block order and comparing stored bytes instead of text were added together; the result under load is 12.1–18.3 s.

[The speed of undo and diff](undo-speed.md) has the later changes.

**Comparison.** Sorting both tables by key made a UUID key read the heap in random order. Hash sums by bucket
need two sequential scans and transfer only the unequal buckets: 8.1 s for the invoices, against 1.4 s for one
plain scan. By changed blocks it takes 0.5 s.

## Against the targets, at commit f7662d0

```sh
bunting bench dense --running --size 1300MB --rate 500 --clients 16 --phase undo,bulk-undo,long-undo,diff,cold-undo
```

These are from the [dense tenant](../docs/performance/dense.md) at 1.3 GB, on a 32-core machine that other work kept at a load
average of 70 to 170. A range is three runs, and any other figure one.

| Undo of | Time | Target | Source's commit p99, before and during |
|---|---|---|---|
| A delete of 10,000 scattered rows | 6.1–11.0 s | 3 s: missed | 47–55 ms, 60–175 ms |
| The same, open for 60 s | 10.8 s | Within 2x of the above | 27 ms, 852 ms |
| The same, with an empty page node | 80 s | 10 s: missed | 2.4 s, 10.2 s |
| A delete of a million rows without an index | 160,000–173,000 rows/s | 100,000 rows/s | 16–1,753 ms, 128–616 ms |
| An update of those rows | 55,000–83,000 rows/s | 100,000 rows/s: missed | 20–3,583 ms, 255–1,971 ms |

The target for the commit p99, 1.5x, is missed. The controller's memory peaked at 207 MB.

| `diff --table` of 524,000 invoices | Time |
|---|---|
| No changed block | 0.23 s |
| 1,000 scattered rows deleted | 0.52 s |
| The same after `VACUUM FULL`, which needs a full comparison | 8.1 s, or 5.6 times one scan |

## References to recreated objects

Reading such references by name covered only recreated columns, and a view or function does not exist yet when rows are
loaded. All references are now restored as OIDs, so keys and foreign keys match, and one last `UPDATE` per table replaces
the old OIDs. The ledger keeps the pairs for rows that a later undo restores.
