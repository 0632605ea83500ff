# An import locks before its snapshot

## Problem

`pg_dump` takes its snapshot first, then its locks. A table that is truncated or rewritten in between appears empty, and sequences, enum labels and names are read at their current state.
The import compensated afterwards: it compared file numbers, repeated the dump, and saved repeatedly truncated tables through a second copy path in temporary files.
Three tests were expected failures. One was silent: a `setval` of a `CYCLE` sequence. An enum label that was renamed and renamed back also went unnoticed.

Behind PgBouncer in transaction mode, an import also left `search_path = ''` on the source's pooled sessions, which broke the live application. A second import stored that value in the tenant.

## Options

| Option | Result |
|---|---|
| A replication slot's snapshot | Has the same gap. A prototype copied 0 of 100 rows of a truncated table |
| Lock in one session, and give its snapshot to `pg_dump` | `pg_dump` queues behind a `TRUNCATE` that waits for that session. The server sees no cycle, so both wait for ever |
| `pg_dump` for definitions, then one session that locks, takes its snapshot and runs every `COPY` | Chosen. The catalogs must be equal before the dump and in the snapshot |

Details that differ from the first plan:

- **The dump is a full one, ended after its table of contents.** `--schema-only` omits the list and order of the tables with rows, and the refreshes of materialized views.
- **`pg_dump` still locks, in OID order.** Against a job that truncates in the other order, the server aborted either of them. It now has `--lock-wait-timeout=500`, below the default `deadlock_timeout`, and is repeated for up to 10 minutes.
- **Further locks wait 200 ms, instead of `NOWAIT`.** Two independent jobs that each lock a table nearly always would otherwise never leave a moment for both.
- **The whole digest is not compared at the end.** That would fail an import of hours for a new partition or index, which is harmless once the snapshot exists. At the end only the definitions count that a `COPY` reads without a lock: enum labels, composite types, schemas, and the names behind `regclass` and `regproc`. They are compared by `xmin`.
- **`pg_class` is compared row by row**, because `TRUNCATE`, `REFRESH` and `RESTART` update it without changing the schema.
- **Both sides still use `psql`, not `tokio-postgres`.** The source URL promises libpq's service files, password file, certificates and host lists, and the tenant's URL uses libpq's root certificate. The loader gets its statements as arguments, so it reads no command from the source's output.

No snapshot covers sequences. They are read by the statement that takes it, but a `setval` of a transaction that is still open leaves a sequence behind its rows, as its abort would in the source. The import lists every such sequence of a numeric column. A first version read only columns that start a unique index, and so missed the second column of a composite key. Any other column costs one scan in the tenant. Advancing it would be a guess, since a source can be in that state on purpose.

## Poolers

No option keeps `pg_dump`'s first `SET` statements inside a transaction, and a relay that adds one would have to end TLS. So a transaction pooler is refused.
The probe only reads: two connections alternately ask for their backend's process ID. Each must keep one, and the two must differ. The process ID of the startup message cannot decide, because a pooler in session mode replaces it too.
A pooler that always returns an idle client to its previous backend would pass, and none was tested. Copied settings come from `reset_val`, which no earlier client's `SET` changes.

## Stored transaction IDs

A tenant's counter cannot be set through SQL, and consuming up to billions of IDs is no alternative. Columns with such a type or default are therefore refused by name, unless `--skip-unsupported` is given. A note alone would leave a stopped outbox as the default.

## Cost

Each client imported into one cluster of c1fd502, alternately, on 32 shared cores at a load of 65 to 225. Row checksums were equal.

| Source | Before | After |
|---|---|---|
| 2 million rows, 398 MB; both clients are development builds | 20.7, 16.4, 17.5 s | 25.0, 17.0, 14.6 s |
| The same, CPU of the client and its programs | 6.3, 6.7, 6.7 s | 6.7, 6.4, 5.8 s |
| 2,000 tables with a sequence and one row; release build before, development build after | 50.3, 48.3, 58.2 s | 58.9, 47.7, 56.4 s |

A first comparison of the large table showed 12 s against 14 to 17 s. It compared a release build with a development build.

## Failures on the way

- `psql` 18.6 aborts on a `COPY FROM STDIN` that follows another statement in one `-c`. Version 15 accepts it, so the tests passed.
- Generated columns were first compared before the target had its primary keys, on which their checksums depend.
- A `DROP TABLE` that had waited for the copy made an enum look unused, and so altered, at the end. The last comparison now lists every label.
- A source may have revoked `pg_lock_status`. The session then waits for no first lock.
