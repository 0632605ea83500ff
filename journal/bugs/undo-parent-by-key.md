# A restored child still reached another row with its parent's key

An independent model found this while it tested earlier fixes of undo. The last three rows were known issues.

## How it showed

An undo succeeded, and an order had its old lines beside its new ones, or a child belonged to a later parent.

## Cause

| Case | Why the check accepted it |
|---|---|
| The named commits replaced the parent, and `--only` or `--table` left that out | It started at the end of those commits |
| The undo recreated the child's table or column | It looked for the foreign key in a snapshot of the head, or ran before the key existed |
| A temporal or `regclass` key | It was skipped |
| The parent's table was recreated | The earlier snapshot had no table with that OID |
| The parent was replaced after a script was printed | A script cannot read the log |

## Fix

The check starts before the commits, needs no foreign key in a snapshot, and runs again for keys that are created after the rows. It reads
references as OIDs, treats the periods of a key as one parent, and compares a recreated table with its predecessor by value. A script
carries a digest of each parent. The first attempt missed a recreated column, whose rows were updated without a plan.

## Cost

Not measured. For a script, any change of a parent's values after printing is a conflict, because an update and a replacement leave
the same row. So is a changed parent in a recreated table. An undo that recreates a foreign key plans every row.

## Tests

`undo_schema::exactness::a_parent_is_never_identified_by_its_key_alone`, and `replaced-periods` in `recovery::undo_rows::version_18`.
