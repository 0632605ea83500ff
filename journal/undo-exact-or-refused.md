# Undo gives only the values that the log proves

## Problem

Three undos printed "Applied" and stored wrong values.

- After a `DELETE`, a deploy added `credit_cents DEFAULT 0`, filled it from `credit` and dropped `credit`. All 300 restored customers got 0.
- `ALTER rate TYPE bigint USING CASE WHEN amount < 0 THEN 0 ELSE rate END` kept the value of every remaining row, so it counted as a cast.
  The restored negative row got -1.
- A column that was added, filled and made `NOT NULL` got its current default.

The engine inferred what a statement had done from the rows that remained and from the number of updates of `pg_attribute` and `pg_class`.
Each counterexample had added a rule, and missing evidence meant "proceed". Three more estimates had known wrong results: the end of a period
without `--until`, the value of a sequence that was reset before the commits, and the parent of a child that was written without its foreign key.

## Options for a column's value

| Option | Result |
|---|---|
| More rules over the remaining rows | Rejected. No set of remaining rows shows what an expression gives for a row that is absent |
| Repeat the logged `USING` for the restored rows | Rejected. Its string constants are redacted, it can read other tables as they were then, and a backfill has no text in the log at all |
| Refuse whenever a table has gained a column | Rejected. Most deploys add a column and fill nothing |
| Take the first value and the casts from provenance, refuse what may be a backfill, and let `--set` state the rest | Chosen |

A backfill cannot be told from an application's update, so the test is a necessary condition: the table was updated since, and some row has another
value than the first. Without the first half, each insert with the new column would refuse. Following every older row through the log would narrow
it further, but one edit of one old row refuses either way.

An emptied table is refused too, although `DELETE` without `WHERE` is the commonest mistake: a backfill of no rows leaves no record. The message
prints the first value, so the remedy is one flag. A backfill whose `WHERE` matched no remaining row stays invisible. The result names the column and its
value, which is all that the log allows.

## How `--set` runs

| Option | Result |
|---|---|
| Put the expression into the `UPDATE` of the staging table | Rejected. It would be part of a statement of the service role, and of the script. Wide tables do not stage dropped columns |
| Evaluate it in the snapshot before the commits | Rejected. A lookup in a table that the migration created would fail |
| A temporary function of `owner`, whose body is a literal | Chosen. The shim already runs a tenant's function as its owner and read-only |

The results are appended to the step's changes as one more column, for the old and the new version. The rest of the engine then needs no special case,
and updates, merges and converted keys work. A proven cast takes the same path, so `int` to `bigint` is no conflict any more.
The function is PL/pgSQL, because an SQL function has no cast from an untyped literal's `text` to its result.

## Row identity in a rewrite

Provenance says whether a file was truncated or copied, and the shim turns synchronized scans off in a copy. So the search for a scan's start, the digests
that checked it and the classification of inserts by the updates of `pg_class` are gone. Following positions file by file also covers writes between two
rewrites, and converted keys, which were refusals. A rewrite without provenance is untraceable.

## The other three estimates

- **A period's end.** The ledger and a file on the client remembered the first attempt. An attempt that reached neither was repeated with a later end.
  `--apply` now needs `--until`.
- **Sequences.** The engine evaluated a key's default for 100,000 values, and assumed a restart if a restored value was up to 1,000 steps ahead. A sequence
  that was behind before the commits would be behind without them too, so it is listed. One that a later commit set back is still advanced, because the
  snapshot proves what it had issued.
- **Children without their foreign key.** Comparing parents in some snapshots missed a key that passed to another row and back, and matched copies by their
  values. Any update or delete of a parent is now a conflict. Eleven cases that were exact became conflicts. Checking only the child's own parent was
  considered, and saves little: new children mostly refer to recently written parents.

## The ledger

Its rows cannot be converted: `xmin` identifies their undo, and past snapshots are read too. So the table gains columns, and one subquery reads both forms.
A second table was rejected, because a c1fd502 controller must see the entries during an upgrade, with the same `xmin`. Writing the packed form for ever
would make the new columns redundant, so that stops at format version 3. `earlier_undos.rs` stays: the ledgers of 5a2e65e lack the lists that it derives.
