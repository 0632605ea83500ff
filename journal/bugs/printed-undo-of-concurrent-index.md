# The printed undo did not reverse a concurrent index statement

**Found by** an independent model that tested history and undo on running clusters.

**Symptom.** The options that `history` printed failed as `irreversible` for `DROP INDEX CONCURRENTLY`, and as
`conflict` for `CREATE INDEX CONCURRENTLY`.

**Cause.** Each statement commits three times, and the options named one commit.

**Fix.** Three commits that invalidate only one index and its table, and between which the index is invalid,
are one group.

**Cost.** Up to two more reads of `pg_index` per described index event. Commits more than a day apart are not grouped.

**Still open.** The printed undo of a burst of deletes lists the cascaded changes as left out. Naming the
referencing tables would also reverse the application's own deletes there, and `--only delete` cannot cover
`ON DELETE SET NULL`. The undo needs to select a period's transactions by the table that they deleted from.

**Tests.** `the_printed_undo_reverses_a_concurrent_index_statement` in `recovery`.
`the_printed_undo_of_a_burst_restores_cascaded_rows` is expected to fail.
