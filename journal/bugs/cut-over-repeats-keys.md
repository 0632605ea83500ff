# After a cut-over, both sides issued the same keys

**Found by** two independent models. `nextval` returned 51 in the source, and then in the tenant. An ORM keeps such a block when it reconnects.

**Cause.** `nextval` fires no trigger.

**Fix.** Inside the stop, each sequence is locked, its state is saved in a sequence of the import's schema, and its limit becomes its current value. The tenant gets the saved state.
A failure or `--abandon` restores it, and so does a later import of that source in its own copy.

The first design narrowed every sequence. An audit event trigger that draws a key would then have refused all DDL, including the `ALTER SEQUENCE` that resumes.
With an event trigger, the sequences therefore jump to their existing limits, which needs no DDL to reverse. An application's `setval` can move them from there.
Left to try for a superuser: narrow them too, and suppress the event triggers with `session_replication_role`, as [the stop of large objects](source-15-writes-large-objects.md) does.

| Rejected | Why |
|---|---|
| A gap in the tenant | No gap is large enough for a source that keeps running |
| `REVOKE USAGE` | A superuser ignores it |
| A table for the saved states | A publication `FOR ALL TABLES` would send it to subscribers that lack it |

**Cost.** Three DDL statements for each sequence inside the stop. The role must own the sequences.

**Tests.** `import_cut_over::source_admits_no_load_and_issues_no_key_until_the_import_is_abandoned`, and with an event trigger `import_follow::cut_over_refuses_unstreamed_writes_and_fences_an_earlier_cut_over`.
