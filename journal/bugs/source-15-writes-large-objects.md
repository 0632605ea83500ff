# A source on PostgreSQL 15 stored large objects after a cut-over

**Found by** an independent model.

**Symptom.** After the cut-over, a new session of the source ran `lo_from_bytea`. The source acknowledged it, and the tenant lacked the object.

**Cause.** The cut-over relies on `default_transaction_read_only` for what no table's guard covers. The functions of large objects check that mode only from PostgreSQL 16 on.

| Option | Outcome |
|---|---|
| Revoke `EXECUTE` on the writing functions from `PUBLIC` | **Chosen.** It applies to one database, and to open sessions too. The functions belong to the bootstrap superuser, so the role in `--from` must be a superuser |
| A trigger, constraint or event trigger | None applies to `pg_largeobject` |
| Revoke `UPDATE` on each object | Creating one needs no privilege |
| Hide the functions with `search_path` | libpq looks them up in `pg_catalog`, and calls them by OID |
| Revoke `CONNECT` | The source must stay readable |
| A prepared transaction that locks `pg_largeobject` | Needs a superuser too, and `max_prepared_transactions`. It would also hold back `VACUUM` |

Only the first was tried. A comment on the import's schema lists the revoked functions, so `--abandon` grants none that `PUBLIC` lacked before.
The statements suppress event triggers, which may need a stopped sequence. They are omitted if such a trigger is enabled for replicas.

**Open.** A superuser's session, a role with a grant of its own, and every session if the role in `--from` is no superuser, as on hosted servers and branches.
No fix is possible for the first and the last: a superuser ignores privileges, and no option above works without one. Revoking and restoring the roles' own grants is left to try.

**Test.** `cut_over_of_a_superuser_stops_large_objects_until_it_is_abandoned`.
