# An undo reversed an earlier `setval`, and missed one of its own commits

An independent model that tested the recovery tools found the first two, which earlier fixes had caused. The third was a known issue.

| How it showed | Cause | Fix |
|---|---|---|
| The undo of a delete exhausted a sequence that was reset every day | For a computed default, it read the whole retained log | It reads from the start of the commits' first transaction |
| After `ALTER SEQUENCE ... AS bigint`, an undo moved the sequence into imported keys | Any new file counted as a `RESTART` | It counts only if no other row is ahead of the sequence |
| A sequence without a column repeated keys after `DELETE` and `setval` in one transaction | The snapshot before the commit already shows the `setval` | The same part of the log is read |

A page node finds the start of a transaction by a binary search for its ID in the record index. We rejected a search with snapshots,
because each starts a compute.

Another independent model showed three `setval`s that the first version missed: one in a savepoint, whose record has no transaction ID,
one before an `ALTER SEQUENCE`, and one before a `DROP SEQUENCE`. The search now goes back to the preceding commit, and the old file is
read too. For a computed key, a `setval` in an earlier commit stays: nothing tells it from the daily reset.

## Cost

The new request `FindTransactionStart`, and a read of the log for each step that deleted rows if the database has a sequence without
a column. With a page node of the previous release, the log is read from the commit on. An `ALTER SEQUENCE` still causes a gap if
all rows ahead of the sequence are restored ones.

## Tests

`unattached-setval`, `unattached-earlier-setval`, `text-key-reset` and `altered` in `undo_schema::sequences`.
