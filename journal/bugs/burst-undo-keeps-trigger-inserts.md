# The printed undo of a burst keeps the rows that a trigger inserted (open)

**Found by** an independent model that tested the recovery tools.

**Symptom.** A trigger copied each of 200 deleted rows into an archive. The undo restored the rows, and listed the archive as left out.

**Cause.** The log does not tell a trigger's insert from the application's, so the undo of a burst selects no inserts.

**Tried.** Undoing the whole period, as for a burst without inserts. That is right while the inserted rows are untouched. Once a worker had
updated or deleted them, as in an outbox, all 200 were conflicts and no row came back. The printed undo restores the rows in all three cases.
An earlier guess at the writes of triggers had reversed an application's updates.

**Not tried.** Selecting only tables that the trigger's source names and that nobody has written since. That would also delete an audit log's entries.

**Test.** The expected failure `history::the_printed_undo_of_a_burst_removes_the_rows_that_a_trigger_archived` in `recovery`.
