# The printed undo of a migration omitted commits

**Found by** independent models that tested the recovery tools.

## A custom table name

**Symptom.** With `shop_migrations`, the undo covered one commit and left the migration recorded as applied.

**Fix.** A table also counts if its name ends with the word `migrations` or names a tool, and its list of columns equals that of a tool.
An earlier attempt accepted any combination of typical columns, and [matched an application's table](history-application-table-as-bookkeeping.md).
Lists that an application could have, such as `id, timestamp, name`, are left out.

**Cost.** One scan of `pg_attribute` per request, if a table has such a name.

**Test.** `history::groups_a_migration_with_a_table_that_has_a_custom_name` in pg-ingest's `ingest`.

## Small commits (open)

**Symptom.** A migration deleted five rows in a commit of its own. The printed undo did not restore them.

**Why no exact fix exists.** The log is identical if another session ran that delete, and the right undo then omits it. A session ID
in the commit record would not decide it either, because a transaction pooler runs both on one backend.

**Failed attempt (9808925e).** Small commits between a migration's steps counted as its own if they all only deleted, and the
database had no other small commit within ten minutes. The guess was that reversing a delete is harmless. An independent model
that tested it showed an API key returning that the application had revoked, by a commit that `history` did not list. It was removed.

**Test.** The expected failure `a_migration_includes_its_commit_of_few_rows`.
