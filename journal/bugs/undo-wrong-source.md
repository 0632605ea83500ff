# Rows returned from another database, or in an old unit

An independent model that tested the recovery tools found this.

## How it showed

After two databases exchanged names, an undo inserted the other one's rows. After `ALTER TYPE ... USING price * 100` and
a `GRANT`, it restored unconverted prices.

## Cause

Snapshots were opened by the current name. A conversion was inferred from equal `xmin` values in `pg_class` and
`pg_attribute`, which any later DDL changes.

## Fix

Each snapshot is opened by the database's OID. For each commit that replaced the table's file, the log says whether it
updated the column's row of `pg_attribute`. One update is expected if the column had a missing value.

## Cost

If a table was rewritten and a column's definition changed, the undo reads the catalog commits since the mistake.

## Tests

`undo_schema::exactness::rows_return_to_their_own_database_and_unit`.
