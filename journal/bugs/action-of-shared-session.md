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
| No default if a commit has neither DDL nor a bookkeeping write, and two undos to choose from | Chosen |

`pg_restore` loads each table in a commit of its own. It keeps its default, because a pooler forwards each client's
`application_name` or none, and a change of that name marks the session as shared.

**Remaining.** Two clients that both run DDL within that first run count as one action, like two migrations of one script.

**Tried and reverted.** Commit 3d5426ab kept the default only if one client message had started all commits, which their equal start times prove.
Nothing else in the log tells two pooled clients from two statements of one tool. So `undo` became null for every tool that commits its DDL and its
bookkeeping write separately, and for every run of two migrations, although 0.2.0 documents one undo for those and scripts read it.
An independent model judged that worse than the rare case, in which `history` still lists each commit and the preview shows each change.
