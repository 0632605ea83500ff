# An import's memberships opened the tenant's other databases

**Found by** an independent model that tested the fixes of the import.

| How it showed | Cause | Fix |
|---|---|---|
| After a refused import, an existing role could read and delete in every table | Memberships were granted first, and never revoked | One in an existing or predefined role is granted once the copy is complete |
| A second import granted the `pg_read_all_data` that the first had omitted: 10 rows in place of 1 | The proof covers one database, and a membership applies in all | `pg_read_all_data` and `pg_write_all_data` are omitted and listed if the tenant has another database |

Both came with the copying of memberships in predefined roles. Those in ordinary roles outlasted a failure before that too.

**Rejected.** Revoking after a failure does not run if the command is killed. Granting everything last would change what
a materialized view that tests memberships stores; a new role has no privilege elsewhere, so its members are still granted first.

**Cost.** The user grants the two roles after importing a further database. The grants precede the copy's rename, so a
failure in that last step leaves them in place.

**Test.** `grants_no_access_to_the_other_databases_of_a_tenant`.
