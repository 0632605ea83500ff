# `--table` and `--only` reversed other changes

An independent model that tested the recovery tools found this.

## How it showed

After `DROP TABLE orders`, `--table orders` also deleted rows of `eu.orders`. `--only insert` deleted old rows if the
period had a `VACUUM FULL`, a new partition or `SET LOGGED`.

## Cause

The name was resolved in each snapshot, and all results were selected. A table with a new file counted as deleted and
inserted in full, and only equal keys or rows were paired again.

## Fix

A name resolves to one qualified name over all snapshots. The halves of a copied row are paired by [its
lineage](undo-row-identity.md), and a move to a new partition keeps its ID. Moves to or from a rewritten or dropped
partition, and a formerly unlogged table, are refused.

## Failed attempts and wrong guesses

We first refused unpaired moves only under `--only` and `--table`. With rewrites, 3 of 150 generated cases then had a row
twice, because `--skip-conflicts` skipped one half of such a move. That is refused too.

## Cost

Those refusals. A name outside `public` opens two more snapshots.

## Tests

`undo_schema::exactness::a_selection_reverses_no_other_change`.
