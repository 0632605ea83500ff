# An undo that moved a foreign key back attached children to other rows

An independent model that tested undo found this. A migration copied a table with other keys, moved a foreign key to the copy, and exchanged
the names. Ann placed an order. The undo of the migration succeeded, and her order belonged to Bob.

## Cause

The check of a recreated foreign key covered only parents that the undo restored. A table that was only renamed has none. The same
gap hid a copy with another name, and one that was older than the named commits, even if the old table was dropped.

## Fix

`repair/moved_keys.rs` starts from the dropped constraint. It finds what replaced its table, and compares the two rows that have each
later child's key. They count as one parent if they were equal before the commits, at the drop of the constraint, after the commits or now, and
have kept their keys since. One pair of snapshots would not do, because applications write to the copy as soon as it has the name.

Requiring all columns would have refused every copy that drops or converts a column, which was reversed correctly before. The remaining
columns outside the key are enough if they fit only one row of the old table. That also ends a false conflict for a dropped table.
An independent model found that the first version refused a copy whose only distinctive column had another name. Such a column is now matched by its position.

## Cost

A later child is a conflict if the copy changed its parent's values, or kept too few to identify it. Only a foreign key with a successor is
checked. The keys of its later children are held in memory, and for `--sql` all keys.

## Still open

A key that passes to another row and leaves it again while no foreign key exists is in none of the compared snapshots. Finding it needs a snapshot
for each commit that wrote the parent, and refusing instead would refuse most undos of a dropped foreign key on a busy table. Neither was built.

## Tests

`undo_schema::reassigned_keys::the_children_of_a_copied_table_keep_their_parents`, and the expected failure
`a_child_that_was_added_without_a_foreign_key_gets_no_other_parent`.
