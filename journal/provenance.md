# Provenance in the log, and actions

## Problem

History grouped commits by their distance in time around a migration tool's table, in 772 lines of rules. Eight test cases were known to be
wrong because "the log is the same" for a migration's step and an application's commit. A tool without such a table got no group: the copy
before the first `drop table` of `pg_restore --clean` had no keys, and the undo of a `drizzle-kit push` left out a policy. Undo
guessed whether a `USING` was a cast. The backend knew all of these facts.

## The record

| Question | Chosen | Rejected |
|---|---|---|
| Kind of record | `XLOG_NOOP` | SQL can forge a logical message. A custom resource manager breaks stock recovery, which is the tests' oracle |
| When | One record before the commit record, from facts in the backend's memory | Records at each statement's start and end: every reader would have to join them across segments and remove rolled-back subtransactions. The price is that a statement has no position among the transaction's row changes |
| Session in an ordinary commit | The position of an earlier full record, which has a random ID | An 8-byte ID leaves no room for the link to the previous commit within 40 bytes. A counter repeats after a restart and in each branch |
| Triggers | For each file, whether triggers wrote it and what else did | Start and end markers cost two records for each row of a cascade, and the change index has no positions to match them with |
| Idle time | The wait in `recv` before the transaction's first write | The time between transactions misses a driver that opens one with a `SELECT` and idles in it. The time between statements counts a lock wait in Parse or Bind |
| Gate on the format version | None: release c1fd502 skips the record, and concatenates the new keys of the change index | A gated compute would write no provenance until its next restart. A fourth series of history keys would have been decoded as bursts by that release |

The shard filter sent every record without blocks to all shards, and forgot its known relation sizes each time. Provenance goes to shard 0 only.

Two mistakes, both found by tests. "The statement wrote WAL" counted `CREATE TABLE IF NOT EXISTS` as DDL when it happened to prune a catalog
page, so the command counter decides. And the compute host's own `ALTER ROLE` showed as a change adjacent to a tenant's first table.

## Cost

| Measure | Result |
|---|---|
| An ordinary commit's record | 40 bytes, which a test asserts |
| WAL per commit of `pgbench -N`, three runs of 2,000 | 313 to 389 bytes, and 286 to 350 with release c1fd502 |
| Encoding and inserting the record, medians of three runs of 2,000 commits | 2.2, 2.3 and 2.5 µs; p99 11 to 17 µs |

The time is from a temporary timer in a debug build on PostgreSQL 15, on 32 cores at a load above 60, with a wait for the log quorum between two
records. It misses the target of 1 µs, which a C prototype met in a loop without that wait. A release build is not measured, nor are the two
clock reads for each request and the list of each plan's targets.

## Finding an action's members

The next commit of a session can come any time later, and an hour at 15,000 commits a second has 54 million records, so a forward scan is
unbounded. Ingest could join records with commits in its checkpoint, but that needs the format version and state for every open transaction.
Instead the shim marks a run from its first DDL on, ingest stores those records under the run's start, and a query walks back from the last one.

A run is not divided at bookkeeping writes, because `migrate:fresh` and a dump load contain many. So an application's session that runs DDL
without ever idling has all its commits in one action. The fault test's writers do that. `history` lists each member and says when a
session has served other work, but no recorded fact separates the two.

If a shard moves back to a page node of release c1fd502 in the middle of an action, the index lacks the later members, and nothing shows that.

## Real tools

Each ran on PostgreSQL 15 while another session inserted a row every 2 ms. `pg_dump` compared the copy at the printed instant, and the branch
after the undo, with the state before. Every copy was equal, and no action had a commit of the other session.

| Tool | Work | Actions, commits | Undo by those commits |
|---|---|---|---|
| Active Record 6.1 | Batches, a concurrent index, a dropped table and column | 1, 12 | Applied. The column returns last, as documented |
| Laravel's migrator | The calls of `migrate:fresh` | 1, 4 | Equal |
| drizzle-kit 0.31 | `push`: a policy, a table, a truncation | 1, 4 | Equal |
| Prisma 7.10 | `migrate deploy` with a step of 2.5 s | 1, 6 | Equal |
| dbt 1.9 | Three tables, two threads | 3 adjacent, 6 | Refused. The period with `--table` is equal |
| Django 5.2 | A backfill and a concurrent index | 1, 7 | Refused |
| `pg_restore --clean` | Two tables | 1, 19 | Refused. The period with `--table` is equal |

The refusals come from undo, which reverses each group of adjacent commits on its own: an invalid index, a sequence without its owner or a
renamed table that a later group drops is no state that it can return to. Without traffic, Django, Alembic and `pg_restore` with one and with three
jobs are equal, and those are the project's tests. Flyway was not obtainable, so a test replays its two sessions.
