# A recreated foreign key attached children to other rows

Seed 1830056 of the twin-branch test found this on PostgreSQL 18. It was a known issue.

## How it showed

Commits exchanged the keys of a table with `ON UPDATE CASCADE`, and dropped it. An undo with `--table` restored the old keys and the
foreign key, and left the children's new references. It reported success.

## Cause

Only restored children were checked under a foreign key that the undo recreates. The check of the other children compares the row that
has a key with the row that gets it, and a dropped table has no rows. So it also missed a dropped key column or primary key, and a
child that another commit added between the named ones.

## Fix

`reassigned_keys.rs` compares the snapshot before each step with the last one that has the referenced columns. If a key is in another
row there, a child with a newer reference to it is a conflict. No snapshot shows the writes of the dropping commit itself. If that
commit wrote both tables, and the undo keeps changes of the children, every newer reference is a conflict.

We rejected a check of the children alone. It would refuse the ordinary undo of `DROP TABLE ... CASCADE` on a branch that keeps
adding children.

An independent model tested the first version. A NULL in a referenced unique column made the undo fail, and it missed three cases: the
other row was deleted after the foreign key's drop, was in a new table of the same name, or came from an undo among the commits. The
comparison now also covers the last snapshot with the foreign key, and those of the table's successors. A key that passes to another row and
leaves it again while no foreign key exists is still not seen.

It also loaded every written parent into the controller while the child was locked: 35 s and more for a million rows, on a loaded machine.
From 10,000 written parents, only those with a newly written child are compared. A script still compares all, without a lock on the branch.

## Cost

Not measured. If the steps added versions to the parent or created a table, the undo searches their migrations for the drop by
bisection, and scans the parent for each step and snapshot. The children are read only if a key was reassigned or many parents were written. A changed parent
that cannot be followed through a rewrite makes its later children a conflict, which the earlier release did not report.

## Tests

`undo_schema::reassigned_keys`. Its second test has the cases that must stay without a conflict.
