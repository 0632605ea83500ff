# A repeated undo overwrote a later write

An independent model that tested the recovery tools found this. The removal of a false conflict had caused it.

## How it showed

A mistake marked all orders paid, and one customer really paid. An undo with `--merge-columns` was reversed, and repeated without that
option. It reported no conflict, and marked the paid order unpaid.

## Cause

The versions that the reversal of a complete undo wrote counted as those of the mistake. After a merge they include later writes.

## Fix

They count only if neither undo merged columns. The ledger marks an undo that did not, so that one of an earlier release proves nothing.

## Cost

One more ledger entry per table. After a merge, every row of the repetition is a conflict, as in the previous release.

## Tests

`undo_schema::restorations::a_repetition_after_a_merge_and_its_reversal_detects_the_later_write`.
