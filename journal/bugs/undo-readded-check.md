# An undo took a check that another undo had added again for a dropped one

An independent model that tested the recovery tools suspected this from the code.

## How it showed

An undo restored rows that violated a `NOT VALID` check. The undo of that check's `ADD CONSTRAINT`, rename or comment was then a conflict.

## Cause

PostgreSQL applies such a check to every write, so the first undo dropped it and added it again, under a new OID. Schema changes are matched by OID.

## Fix

The first undo writes both OIDs to the ledger, as for any recreated object, and a later one maps its changes through those entries. A check
that a user has replaced is still a conflict.

## Cost

One ledger entry for each such check and table.

## Test

`undo_schema::expressions::a_check_that_an_undo_has_added_again_is_the_same_check`.
