# An upgrade is the first log of a child

## Problem

An upgrade was an import: 8.2 s without writes for 160 MB, a new URL, and no history. A prototype had shown that `pg_upgrade --link`
needs no user data: with every user file empty it took 3.4 s for 50 tables.

## Where the new catalogs go

Only the last option was built.

| Option | Objection |
|---|---|
| Ingest the WAL of `pg_upgrade` | It creates empty indexes under the file numbers of the real ones |
| A first layer of the child, written by the upgrade | A layer that no log can rebuild. Cleanup, `reingest`, the backup and each shard would need a rule for it |
| A template of the child's own, above the parent | Every read of the layers would have to stop at the branch point for some keys only |
| Page images and three small records, written into the child's log | Chosen. 30 MB of log for 100 tables, in 0.2 to 0.7 s. Nothing below ingest changes |

The child's log starts exactly at the parent's end, although `pg_upgrade` moves the position ahead: redo gives each image its record's LSN.
The version belongs to a position, so the start of the child is still 15. The final commit makes the head of an idle branch 18.

The child is stored as deleted from its first moment. A killed controller then leaves nothing that a client can reach, and cleanup needs no new rule.
The closure of a promotion lapses after 2 s. The upgrade raises a counter in the record every second instead of storing a deadline, so no clock matters.

## The superuser restores a tenant's definitions

`CREATE TABLE` folds a constant call in a generated column, and a literal runs its domain's constraints, both as the restoring superuser.
The compute's OS user cannot contain that: `pg_upgrade` needs a user with a name, and the result is the next catalogs.

| Option | Objection |
|---|---|
| Give every tenant function a setting that fails at a call | A constraint can call `lo_export` directly |
| Refuse any user function that the executor prepares | Attaching a partition prepares its key's functions without calling them |
| The shim refuses the call of a tenant's body, and the preparation of a volatile function outside the restore's own queries | Chosen |

The same mode makes each server end with its host, through `O_ASYNC` on a pipe. `pg_ctl` detaches it from the parent-death signal.

## What failed

- `pg_dump` 18.6 copies the reserved column option `pg_attver` of 15.20, which no server accepts. The upgrade removes it in each database first.
- The guard took functions of the language `internal` for a tenant's, because they have no library. The regression database failed its dump.
- A hint in the regression database's restore showed that the two installations have ICU 72 and 78. A predefined collation gets the new version without any warning,
  and its indexes keep the old order. That is now refused.
- A relative data directory is resolved to a path that the user cannot enter, so all paths go through `/proc/self/fd`.

## Distance to the limit

Of a gap of 3.8 to 4.7 s, `pg_upgrade` and its last statements take 2.2 to 2.9 s, `initdb` beside the download 0.6 to 0.8 s, and the log 0.2 to 0.7 s.
`initdb` could run before the closure. Running `pg_dump` against a snapshot compute, without `pg_upgrade`, would save its server restarts, and lose its checks.

## Missed pings

One whole test run lost an upgrade to `compute-1 is down`, and 12 repetitions passed. The request to the host ended, like every other, as soon as the failure
detector had missed two pings. That suits a request which can go elsewhere, and this one cannot. It now outlasts 30 s of silence in the rehearsal, and 5 s while clients wait.
Repeating the request was rejected, because the first attempt may have written part of the child's log. A test that pauses the host fails without the change.
