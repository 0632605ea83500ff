# The fixtures of format version 3, and a first independent test of the package

## Fixtures

The stored clusters held one plain tenant, so nothing pinned the formats that came after c1fd502. The writer now adds a second tenant
with provenance, a slot, a parked log, a protected branch, address rules and audit records, and a backup.

| Option | Size of one fixture | Result |
|---|---|---|
| With a branch upgraded to PostgreSQL 18 | 24 MB | Opened correctly. The second template, the rehearsal and the upgrade's page images do not compress further |
| Without it, and with the three upgrade records as byte strings in a unit test | 3.8 MB | Chosen |

The new clusters have their own ports and test, so the tests of the older ones wait no longer for their port lock.
A first writer set `--park-after 1s` from the start, and the upgrade failed because its hidden child was parked.

## The package

Each unit's command line ran with its environment, against MinIO with one user and policy for each role. No node's request was denied.
Probes with those users showed that every role could delete `audit/`, and that a proxy could read `server-log/`. The policies now deny both.
`ROLE.env` was not shipped, so the documented `editor` command created a file of secrets with mode 0644.

## The twin test

Of 100 new seeds of the generated migrations, three failed, and none changed data.

| Seeds | Cause | Decision |
|---|---|---|
| 1799555916005, 1799555916093 | A period without commits, and a `--table` name that no longer exists | `not_found` is right, and the test lacked that cause |
| 1799555916060 | `SET SCHEMA` rewrites the row in `pg_constraint`, so `LIST_RECREATED_KEYS` takes the foreign key for a recreated one | Open, as a false conflict. Ignoring constraints with an old OID would also ignore one that was `NOT ENFORCED` meanwhile |
