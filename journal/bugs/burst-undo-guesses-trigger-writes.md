# The printed undo of a burst reversed half of other transactions

**Found by** an independent model that tested the recovery tools.

**Symptoms.** The table had a trigger that only ran `NOTIFY`. A checkout during the burst lost its debit and kept its order.
A trigger's update of the burst's own table was not reversed.

**Cause.** With any trigger, `--cascade` took all updates and deletes of the deleting commits in other tables for the trigger's.

**Fix.** It follows only foreign keys again. If a trigger or a rule can fire, and a deleting commit updated or deleted any other row,
the undo is refused. A burst that is alone in its period is reversed entirely, now also if it updated only its own table.

**Rejected.** Refusing only commits with inserts still reverses an application's update. Searching a function's text for
table names misses dynamic SQL, and proves nothing about one write.

**Cost.** On a busy branch, such a burst needs one undo for each table. Rows that a trigger inserted are still kept, and listed as left out.

**Test.** `recovery::history::the_printed_undo_of_a_burst_reverses_the_writes_of_triggers_or_is_refused`.
