# An undo linked rows across a rewrite without proof

An independent model that tested the tracing of rows by their order showed three wrong results. Its scripts were lost, so the model
that fixed this reviewed each inference, and showed these cases on the unchanged binary.

## How it showed

The undo reported success in each case.

| Transaction | Result | Cause |
|---|---|---|
| A row moves to another partition, its key is inserted again, and a rewrite follows | The new row got the dropped values | The insert counted as the end of the move |
| A rewrite or truncation, and a move out | The column returned empty | The move counted as an update, so the row count looked like a truncation |
| A rewrite in a savepoint, and then a delete and an insert | The new rows got the values | Changes are listed by subtransaction, and the first inserts counted as the copies |
| Exchanged keys, `CLUSTER` and `ALTER TABLE` | The values followed the keys | The first rewrite had changed the order |
| A rewrite, `TRUNCATE` and inserts, with a delete or a second rewrite | The new rows got the values | Such a truncation keeps the file |
| A reload, and then an altered and dropped staging table | The undo deleted a new row | Two updates of `pg_class` looked like an exchange of files |
| `SET UNLOGGED`, an update and `SET LOGGED` | The column returned empty | Without a changed column, copies counted as a reload |
| A conversion or a dropped column in a table without a key | Permuted values | Rows were matched by converted or by too few values |
| Keys that were renumbered in the order of a synchronized scan | Permuted values | Equal keys counted as proof of the order |
| A named commit changes a key beside a rewrite, and the row is written later | `--skip-conflicts` duplicated it, and `--merge-columns` mixed two rows | Its delete and its insert were reversed separately |

## Fix

The versions of the table's own `pg_class` row give the list of its rewrites and the copies of each. Values identify a row only if
no row was updated or deleted and the key was not converted. The order does so only if every rewrite logged its copies, their number
is that of the sources, no position repeats, and the unchanged values allow one start of the scan. Anything else is untraceable.
An untraceable row of a named commit is reversed whole, or the undo is refused.

## Options that we rejected

Removing the order would refuse each change of a key from `int` to `bigint`. Setting `synchronize_seqscans = off` would prove the
start, but a session can set it again, and earlier commits had it on. We expected a useful size below which no scan is
synchronized, but a tenant's shared buffers can be 1 MiB, so it is 32 blocks.

The first version refused any truncation after a move. A seed of the twin test truncated all partitions, where no row can remain.

## Cost

A rewrite with a backfill of every row of a larger table is now untraceable. For a converted key or a table without one, the
controller holds about 60 bytes per row, where the servers sorted the rows before. We did not measure the time.

## Tests

`undo_schema::rewrites`.
