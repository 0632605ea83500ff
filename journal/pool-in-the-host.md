# Pooling in the compute host

This replaces PgBouncer, which `pooled-url.md` chose. The pools per role and verifier, and their life across the compute's runs, stay.

**Problem.** Independent models found more than a dozen ways in which the pooled URL lost a commit, ran another client's statement, stored
a wrong value or hung (`bugs/pooled-*.md`). Nearly all were PgBouncer's own. They have one root: it infers a session's state from
the protocol, from outside the backend, and shares what it cannot infer.

The target: a client gets the result of a direct connection or an error that it cannot miss, and nothing of its session reaches another.

## Options

Only the last was built. The others were rejected from the finds and from PostgreSQL's source, without measurements.

| Option | Verdict |
|---|---|
| A current PgBouncer, with `RECONNECT` after DDL | The next statement after the DDL's commit can still get the old types. PDO's `DEALLOCATE`, the unnamed statement, `RESET ALL` and the time zone of a shared statement stay wrong. Two of the finds also showed on 1.26.2 |
| PgBouncer without statement tracking, and a shim that refuses session state | Exact, but drivers that prepare statements or send `SET` at each connection stop working |
| PgBouncer between a host that renames statements and a shim that swaps state | The host then parses the whole protocol anyway, and PgBouncer adds a hop and its own bugs with `COPY` and queues |
| Another pooler | Every pooler outside the backend must guess what SQL did: `set_config` in a function, a rolled-back `SET`, `DEALLOCATE` |
| A pool in the host that pins each session with any state | Exact, but most drivers have state from their first statement on, so nothing is pooled |
| A pool in the host that replays `Parse` and `SET` | A new `Parse` infers new types, while the client still encodes the old ones. It fails in an aborted transaction. `SET` cannot restore what `RESET` returns to |
| A pool in the host, and a shim that reports and restores the session (chosen) | The backend states the facts, and the host stores them without interpreting SQL or errors |

## Design

- **Release.** Before `ReadyForQuery` outside a transaction, the shim reports how many requests it has read. The host releases the backend
  if that is the number it has sent. So it counts no `Sync`, and knows no `COPY` state.
- **Settings** are read from PostgreSQL's table with their source and privileges, as for a parallel worker. A login runs in a borrowed
  backend, with the stored settings of that moment. Keying backends by startup parameters was rejected: an `application_name` with a process ID would give each client its own.
- **Statements** come back in the state that an invalidation leaves, with the original parameter types and result columns. PostgreSQL's own
  revalidation then gives the direct connection's answer, including `0A000`. They are restored at first use: a driver holds up to 1,000.
- **No plan is shared.** A cache by text would need every setting and the time of analysis in its key, also for PL/pgSQL. A move therefore costs planning,
  and the scheduler avoids moves while the pool can grow.
- **Placeholders** such as `app.user_id` cannot be removed, and a fresh session must read NULL, not an empty string. A backend for each set of names would
  cost a process for each connection, so the shim renames them, and retires a backend after 500.
- **Everything else pins** the backend, which then leaves the pool. `currval` and `lastval` do neither: their table is private to `sequence.c`, and pinning
  after `nextval` would pin every client that inserts. They are cleared, so they fail instead of returning another client's value.
- **Trust.** A command sets privileged settings, so only a handoff from the host enables it, and the host refuses its message type from clients.

Passwords are now checked in the host's process, by 90 lines of SCRAM. PgBouncer had its own user and control group for that.

## Wrong guesses

- The differential test first used psycopg's own pipeline, and failed now and then on `pg_prepared_statements`. The driver evicts statements when replies arrive:
  300 runs of one pipeline on a direct URL had 10 different results. The test now sends the pipeline through libpq.
- The PDO runner waited 120 s for a backend. PHP's exception kept a failed statement alive, whose `DEALLOCATE` then waited for the runner's other session.

## Figures

`pgbench -j 4 -T 3` at scale 10 on PostgreSQL 15, with a pool of 25, in three alternating runs. All nodes shared 4 cores of a 32-core virtual machine
whose load average was 180 to 200. PgBouncer's side was a release build, and this side a development build (`opt-level = 1`), so only large differences count.

| Transactions a second | With PgBouncer | In the host |
|---|---|---|
| `-S -M prepared -c 1` | 2,098; 2,649; 1,885 | 2,340; 2,362; 2,343 |
| `-S -M prepared -c 16` | 4,957; 7,183; 4,169 | 5,410; 4,722; 5,442 |
| `-S -M prepared -c 200` | 6,818; 7,606; 5,343 | 4,611; 4,728; 4,119 |
| `-S -M simple -c 200` | 8,019; 8,424; 6,038 | 7,613; 5,811; 5,784 |
| `-N -M extended -c 200` | 1,141; 1,009; 1,070 | 1,094; 973; 1,124 |
| `-S -C -c 8` | 155; 145; 184 | 150; 153; 143 |

Prepared reads of more clients than backends are 23 to 38% slower. Nearly each of those transactions moves its session and plans again, which is the likely cause; it was not profiled.
`-N -M prepared -c 200` stalls with either pool, probably because pgbench prepares synchronously while its thread's other clients hold every backend.

3,000 asyncpg clients, each with its own `SET`, connected in 8.5 s, and all 9,000 inserts saw their own setting beside a `compute restart`.
