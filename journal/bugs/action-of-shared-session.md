# An action's undo had other clients' commits

**Symptom.** Behind PgBouncer in transaction mode, with one `application_name`, the undo that `history` printed for a
`DROP COLUMN` also deleted the orders that other clients had inserted through the same server session.

**Cause.** An action is a session's run of commits. The log recorded that the session was shared, but that only added a warning.

**Fix.** A session that committed before an idle time, or that was reset or renamed, gives its action no undo and no period.
Each event covers only its own commit, in the text, the JSON and the console.

**Remaining.** A pooled session that has not yet been idle for 2 s after a commit writes the same log as a script with a backfill.
A rule such as "rows before the first DDL are other work" would be a guess, and wrong for a data migration. That case keeps
the warning and the second undo, and has an expected-failure test.
