# A merge deleted a row whose later value equalled a later default

An independent model that tested the recovery tools found this. A mistake inserted a row. Later commits added a column, gave it a default, and wrote
that value to the row. `undo --merge-columns` deleted the row.

The merge took the current default for the column's initial value, because the true one was read only for deleted rows. It is now read for the inserted rows of a
merge too. If it is unknown, only NULL counts as unwritten. A merge thus reads the table's later rewrites, as the undo of a delete does.

Test: `undo_schema::restorations::a_merge_deletes_no_later_value_of_an_added_column`.
