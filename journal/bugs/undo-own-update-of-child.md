# An undo took its own update of a child for a later reference

Seeds 1509105 and 1520111 of the twin-branch test found this. It was a known issue with no known cause.

## How it showed

The undo of an undo failed with "a row of ... refers to the row", although nothing had been written in between.

## Cause

The commits had deleted and inserted a parent, and updated other columns of its child. `direct_updates.rs` reversed that update
before `replacements.rs` read the child's `xmin`, which was then the undo's own, and so newer than the commits. A first undo of such
commits failed in the same way.

We first suspected the lookup of committed transactions. The temporary tables of the printed script showed the undo's own ID.

## Fix

A table is planned, and not updated directly, if its parent may get a key back from another row. That is slower for such tables.
We did not measure it.

## Test

`reversed-child` in `undo_schema::restorations`.
