# An action in a pooled session had no note

With PgBouncer in transaction mode and no `application_name`, a `DROP COLUMN` and six orders of another client were one action. It was
the session's first run, so nothing marked it as shared, and its printed undo deleted the orders.

The backend cannot see such a pooler, and leaving out the commits without DDL would lose a migration's backfill. So the members stay.
`history` says of every action with such commits that they may be other work, and prints the undo without them.
