# Sequences in a promotion

## Problem

A copy was promoted after `main` had inserted 100 more orders. It issued the same keys again, and
merging the previous branch overwrote new rows.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Advance before the names are exchanged | The replaced branch issues values until it is fenced |
| The compute host does it as the superuser | `is_called = false` is readable only by name, and a tenant can put a view under that name between two statements |
| Read the replaced branch from a snapshot compute | It lacks unlogged sequences, and is up to 32 values ahead, which matters in a short cycle. Kept for a deleted branch and a lost log |
| Match by OID | Both branches continue from the same logged OID. The test gets equal OIDs for two unrelated sequences at its first try |
| A flag in the catalog withholds the route; a controller uses service sessions | Chosen. Any controller can repeat the work, and no host or proxy changes |

An equal OID counts only if a snapshot at the divergence has it. The same snapshot tells which branch
has gone further around a cycle, which two values alone cannot. It starts only for those two cases.

A controller can resume after another has finished and clients have drawn values. Each write therefore
compares the state under a lock. `LOCK` does not take a sequence; `ALTER SEQUENCE ... OWNER TO` its owner does.

## Closed databases

The first version opened such a database with `ALTER DATABASE` for the login, and a crash left it open.

| Option | Objection |
|---|---|
| Record the old settings in the same transaction, and restore them in the next attempt | A copy from the instant in between is still open |
| Clear `IsUnderPostmaster` during the login, which skips the checks | A failed login would then exit as if it had crashed |
| The shim edits the backend's cached copy of the row | Chosen. PostgreSQL cannot read a TOAST value that early, so a closed database with a very long privilege list should refuse the login. A promotion therefore tries it before it changes anything |

## Dropped and restarted sequences

| Option | Objection |
|---|---|
| Name such sequences in the result | The first version. The values still repeated |
| A snapshot before each commit that may have restarted one | Their number has no bound, and the history has no event for `setval` |
| Read each sequence's page just before its file is removed | Misses a `setval` backwards, which keeps the file |
| Index the extremes during ingest | Every shard would need the previous value, and data from 0.1.0 would lack the index |
| Replay the stored versions of `pg_class`, `pg_database` and each sequence's page | Chosen. It stores nothing, and reads about one version per 33 values issued |

The plain maximum would be up to 32 values ahead for every sequence. Only a value from which a file moved back, or
with which it ended, counts, so a sequence that was never reset continues without a gap. The replay runs once before
the fence and once after it, on the remainder. Its time on a long history was not measured, and the figures below
are from before it.

The cluster test passed while the replay took a run that awaits its upload for a summary, and failed on it. The
randomized model of the layers found that in under a second.

## Cost

Time from the start of `bunting branch promote` to the first `nextval`, with both computes running and every
sequence changed. Development build, default object-store profile, a shared 32-core machine with a load
average above 30, three alternating runs each.

| Sequences | `--skip-sequences` | One session | Up to 32 sessions |
|---|---|---|---|
| 1 | 0.31–0.46 s | 0.57–0.72 s | 0.72–0.75 s |
| 2,000 | 0.47–0.64 s | 42.3–42.6 s | 2.7–3.2 s |

I had expected the reads to be local. A saved state holds only 512 pages inline, and 1,488 object-store
reads in series explain the 42 s. Prefetching a saved state's sequence pages would remove most of the
rest, and help every wake of such a tenant. It was not tried.
