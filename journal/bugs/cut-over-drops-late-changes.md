# A cut-over dropped changes of roles, settings and audit rows

**Found by** an independent model, in the documented limits. A membership that the source revoked during `--follow` stayed in the tenant, without a message.
So did settings and the rows of extensions' configuration tables. Rows that an event trigger wrote for the cut-over's last DDL were missing.

**Cause.** Neither the stream nor `pg_dump --schema-only` has the former. The last marker and `DROP PUBLICATION` were DDL, and exempt from the guard.

**Fix.** The import records digests of those properties, for the roles that the tenant has. The cut-over refuses on a difference, unless `--skip-unsupported` accepts it.
Copying them again was rejected, because the import's access test would have to run again too. The marker is a `setval`, which fires no event trigger.
`DROP PUBLICATION` is not exempt, and the publication stays if it is refused.

**Cost.** The configuration tables are read once more inside the stop. An import that 0.2.0 has begun has no digests, and is not checked.

**Tests.** `import_cut_over::refuses_exchanged_tables_and_changes_of_what_is_copied_once` and `import_follow::cut_over_refuses_unstreamed_writes_and_fences_an_earlier_cut_over`.
