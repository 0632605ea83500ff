# An action's undo had other clients' commits

**Symptom.** Behind PgBouncer in transaction mode, with one `application_name`, the undo that `history` printed for a
`DROP COLUMN` also deleted the orders that other clients had inserted through the same server session.

**Cause.** An action is a session's run of commits. The log recorded that the session was shared, but that only added a warning.

**Fix.** A session that committed before an idle time, or that was reset or renamed, gives its action no undo and no period.
Each event covers only its own commit, in the text, the JSON and the console.

**The first run.** A pooled session that has not yet been idle for 2 s after a commit writes the same log as a script with a backfill.
A warning beside a default undo was no fix: scripts and the console used the default.

| Option | Verdict |
|---|---|
| Leave out the row commits before the first DDL | A guess. It undoes half of a data migration, and other clients' commits also lie between and after the steps |
| Take the session's end after the run as proof | A pooler closes a connection after a transaction too, at its lifetime |
| No default for any action of several commits | Exact, but every migration then needs a choice, although an application's requests run no DDL |
| No default if a commit has neither DDL nor a bookkeeping write, and two undos to choose from | Chosen at first |

`pg_restore` loads each table in a commit of its own. It keeps its default, because a pooler forwards each client's
`application_name` or none, and a change of that name marks the session as shared.

**Two clients' DDL** within that first run still had one default undo, which reversed both. Nothing in the log tells it from two migrations of one script, so
the third option replaced the fourth, with one exception that is a proof: PostgreSQL gives each transaction that starts in a client's message the time of that message, and
a pooler cannot change clients within one. So commits with one start time, such as those of `CREATE INDEX CONCURRENTLY`, keep their default.

**Cost.** A migration of several transactions has `undo_choices` in place of `undo`, also if all have DDL. Two tests that expected that default now expect the choice.

**Test.** `actions::only_the_commits_of_one_request_need_no_choice`.
