# After a cut-over, both sides issued the same keys

**Found by** two independent models. `nextval` returned 51 in the source, and then in the tenant. An ORM keeps such a block when it reconnects.

**Cause.** `nextval` fires no trigger.

**Fix.** Inside the stop, each sequence is locked, its state is saved in a sequence of the import's schema, and its limits close around its current value. The tenant gets the saved state.
A failure or `--abandon` restores it, and so does a later import of that source in its own copy.

The first design narrowed every sequence. An audit event trigger that draws a key would then have refused all DDL, including the `ALTER SEQUENCE` that resumes.
With an event trigger, the sequences therefore jumped to their existing limits, which needs no DDL to reverse. The `setval` of a `READ WRITE` session could move them from there.
A superuser now disables the event triggers within its own transactions, and narrows the sequences as usual. `session_replication_role` would have missed `ENABLE ALWAYS`.
At first only the upper limit moved, so `setval` could restart a sequence in any source. Now both do.

**Still open** for a role that is no superuser, in a source with an event trigger. It cannot disable that trigger, and a `READ WRITE` session [can run `ALTER SEQUENCE` there anyway](cut-over-keeps-source-sessions.md).

| Rejected | Why |
|---|---|
| A gap in the tenant | No gap is large enough for a source that keeps running |
| `REVOKE USAGE` | A superuser ignores it |
| A table for the saved states | A publication `FOR ALL TABLES` would send it to subscribers that lack it |

**Cost.** Three DDL statements for each sequence inside the stop. The role must own the sequences.

**Tests.** `import_cut_over::source_admits_no_load_and_issues_no_key_until_the_import_is_abandoned`, and with an event trigger `import_follow::cut_over_refuses_unstreamed_writes_and_fences_an_earlier_cut_over`
and `import_write_stop::cut_over_of_a_superuser_stops_read_write_sessions_until_it_fails_or_is_abandoned`.
