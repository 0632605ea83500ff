# An undo duplicated a row that moved after a rewrite

Seed 1540225 of the twin-branch test found this.

## How it showed

The commits rewrote a partitioned table with `ALTER TABLE`, and then moved a row to another partition. A later commit wrote that row.
With `--skip-conflicts`, the undo kept it and also restored it in its first partition.

## Cause

The halves of a move in a rewritten partition are not paired, so the undo refuses to reverse only a part. It recognized such moves by their net
changes. `ALTER TABLE`, unlike `VACUUM FULL`, logs each copy as an insert, so the net change of a moved copy was a plain insert.

## Fix

Any move out of a file counts if the commit that created the file also inserted into it. That also refuses where the moved row was inserted
later. An independent model found that the first version refused after every `TRUNCATE`.
An undo that skips nothing and has no `--only` is not affected.

## Test

`moved-copy` in `undo_schema::restorations`.
