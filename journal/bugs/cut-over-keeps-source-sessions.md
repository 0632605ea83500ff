# After a cut-over, an open session of the source could still write (partly open)

**Found by** an independent model.

**Symptom.** A session from before the cut-over ran DDL, wrote a large object, or deleted rows with disabled triggers. The source acknowledged that, and the tenant lacked it.

**Cause.** Only the database's read-only default covers those statements, and a session keeps the default of its start.

**Fix.** After setting that default, the cut-over ends the source's sessions, and waits for them. Before it stops any write, it refuses if it may not end a session whose role can alter a table.

| Rejected | Why |
|---|---|
| End them when the writes stop | Each failed attempt would end all sessions twice, since those that reconnect are read-only |
| Refuse for any session that the role may not end | Monitoring roles and a hosted server's superuser are always connected |

**Cost.** The source's readers reconnect once. The tests of the tables' guards now use a new session that overrides the default.

**Still open.** A session that asks for `READ WRITE`, or that the role may not end, or whose statement commits between the last check and its end.
Without a superuser, no fix is possible while the source stays readable: a table's owner can disable its triggers and drop its constraints, and PostgreSQL has no further guard.

**Left to try.** If the role in `--from` is a superuser, an event trigger on `ddl_command_start` can refuse DDL from the write stop on, and with it `DISABLE TRIGGER`. Each statement of the cut-over
and of `--abandon` would need its exemption, and the sequences' stop must not count it as the application's. It was not built.

**Tests.** `source_admits_no_deletion_of_an_open_session_that_disables_triggers`, which was an expected failure.
`source_admits_no_deletion_of_a_read_write_session_that_disables_triggers` is expected to fail.
