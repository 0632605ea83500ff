# After a cut-over, an open session of the source could still write (partly open)

**Found by** an independent model.

**Symptom.** A session from before the cut-over ran DDL, wrote a large object, or deleted rows with disabled triggers. The source acknowledged that, and the tenant lacked it.

**Cause.** Only the database's read-only default covers those statements, and a session keeps the default of its start.

**First fix.** After the switch, the cut-over set that default and ended the source's sessions. Three gaps remained, and each had its own fix.

| Gap | Fix |
|---|---|
| A statement committed between the last check and the end of its session | The default is set and the sessions end inside the write stop, before the schema is compared and the last rows are applied. It also waits for logins that have read the earlier default, and for prepared transactions |
| A session that the role in `--from` may not end, or a database whose default it cannot set | The cut-over refuses, and `--skip-unsupported` states that they only read. Before, it refused only a role that could alter a table and was no superuser, and never for the default |
| A session that asks for `READ WRITE` | If the role in `--from` is a superuser, an event trigger refuses DDL from the write stop on, and with it `DISABLE TRIGGER`. The sessions of all imports are exempt |

Ending the sessions inside the stop had been rejected, because each failed attempt would end them twice. So the usual causes of a failure now precede that step:
an open writer, a reader of the tenant's table with forced row security, and a schema change during the comparison.

| Rejected | Why |
|---|---|
| Keep the order, and compare again after the switch | The tenant admits writes by then, so the loss could only be reported |
| End the sessions last, and dump the schema twice | The dump is most of the write stop, and the stopped sequences change it |

**Cost.** The source's readers reconnect once, or twice after a late failure. After such a failure, an accepted session that began during the stop stays read-only, and the command says so.
A source with a monitoring session needs `pg_signal_backend` or `--skip-unsupported`. One more dump of the schema precedes the stop.
Three tests now reconnect after a failed attempt, or hold a sequence in a session that the cut-over does not end.

**Still open: `READ WRITE`, if the role in `--from` is no superuser.** No fix is possible while the source stays usable. That role may be the application's own, so whatever it can do and later reverse, the application can reverse.

| Guard | Without a superuser |
|---|---|
| An event trigger, or a change of a catalog's privileges | Tried as the database's owner: PostgreSQL refuses both |
| A trigger, constraint, policy or `REVOKE` | A table's owner removes it with DDL, and none covers `ALTER TABLE` |
| A lock | It ends with the command's session |
| Another owner for every object | It needs `CREATEROLE` and all exclusive locks inside the stop, and changes what views, policies and `SECURITY DEFINER` functions allow |
| `CONNECTION LIMIT 0`, or a refusal of such a cut-over | The application could not read until it has the new URL, or no hosted server could be moved. Both are worse than the bug |

**Tests.** `source_admits_no_deletion_of_an_open_session_that_disables_triggers`, and those of `import_write_stop`.
`source_admits_no_deletion_of_a_read_write_session_that_disables_triggers` is expected to fail.
