# A source on PostgreSQL 15 stored large objects after a cut-over

**Found by** an independent model.

**Symptom.** After the cut-over, a new session of the source ran `lo_from_bytea`. The source acknowledged it, and the tenant lacked the object.

**Cause.** The cut-over relies on `default_transaction_read_only` for what no table's guard covers. The functions of large objects check that mode only from PostgreSQL 16 on.

| Option | Outcome |
|---|---|
| Revoke `EXECUTE` on the writing functions | **Chosen.** It applies to one database, and to open sessions too. The functions belong to the bootstrap superuser, so the role in `--from` must be a superuser |
| A trigger, constraint or event trigger | None applies to `pg_largeobject` |
| Revoke `UPDATE` on each object | Creating one needs no privilege |
| Hide the functions with `search_path` | libpq looks them up in `pg_catalog`, and calls them by OID |
| Revoke `CONNECT` | The source must stay readable |
| A prepared transaction that locks `pg_largeobject` | Needs a superuser too, and `max_prepared_transactions`. It would also hold back `VACUUM` |

Only the first was tried. Its first form revoked the functions from `PUBLIC` after the switch, only before 16, and not at all if an event trigger was enabled for replicas.
Now every role loses them, on every version and from the start of the write stop, so a role's own grant and a `READ WRITE` session are covered too.
`REVOKE` and `GRANT` would fire event triggers, and cannot restore a default list or a chain of grantors exactly. So the cut-over updates `pg_proc.proacl`, and saves the earlier lists in the comment of its event trigger.

**Cost.** The comparison of the schemas ignores the privileges on those functions, which a tenant cannot store anyway.

**Open.** A superuser's session, and every session if the role in `--from` is no superuser, as on hosted servers and branches.
No fix is possible for either: a superuser ignores privileges, and no option above that keeps the source readable works without one.

**Tests.** `cut_over_of_a_superuser_stops_large_objects_until_it_is_abandoned`, and `import_write_stop::cut_over_of_a_superuser_stops_read_write_sessions_until_it_fails_or_is_abandoned`.
`source_admits_no_large_object_of_a_superuser` is expected to fail.
