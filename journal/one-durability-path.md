# One durability path

## Problem

Unlogged tables survived a clean stop through a second path: a stop wrote them to the host's disk, uploaded
them, and replicated them to a second host, and every fence, election and takeover first waited for a host that
might still stop cleanly. That path was behind 36 journal entries, and made a failover take 10 s. It still lost
rows in commands that returned 200: after a pause of 2.5 s during a suspension, and when one controller could not
reach a running host. Each fix was another guess about whether a silent host would return.

## Decision

`UNLOGGED` is ignored by default. `ephemeral` keeps PostgreSQL's behaviour within one run, and promises nothing
beyond it. So no stop holds anything irreplaceable, and a kill is always safe.

| Option | Why not |
|---|---|
| Fix the two waits | A wait for a silent host is either too short to be safe or too long for a failover |
| Always empty unlogged tables at a stop | An idle compute is suspended within minutes, so an application that works on stock PostgreSQL would lose rows without any fault |

The utility hook sees every route but one: `EXPLAIN ANALYZE` runs `CREATE TABLE AS` itself. The executor hook
covers that. Changing the tree after parse analysis would cover it too, but a cached plan would then give no notice.

## Conversion

| Option | Result |
|---|---|
| `ALTER TABLE ... SET LOGGED` | Fails on a cycle of foreign keys. It rebuilds each index, so a tenant's function that now fails, loops or depends on `search_path` would keep the branch from ever starting. It fires event triggers, and takes a lock for each relation |
| Log the pages in place, and remove the init fork | No record removes a single fork |
| Copy the pages to a new logged file, and update `pg_class` (chosen) | Runs no tenant code, and needs no order or lock |

The copy has three traps. An unlogged GiST page holds a counter where a logged one holds the LSN of its last
split, so that field is cleared. A sequence keeps its count of values that are logged in advance, so a checkpoint
follows. And history took a new file without a transient relation for a `TRUNCATE`.

Each database is one transaction, so no copy has a logged table beside an index that is still unlogged. A
background worker connects by OID, which avoids `datallowconn`, login triggers and names that are not UTF-8.
Autovacuum waits: it could log the freeze of rows that a crash then reloads unfrozen. Init forks without a row in
`pg_class` are dropped, or every later start would convert again, and need the object store.

Single runs with a debug build, PostgreSQL 18, a loaded 32-core machine and the local object store:

| Conversion | Time |
|---|---|
| One table and its index, 271 MB, with a disk budget of 32 MiB | 6.2 s and 8.5 s |
| 3,000 tables with an index and a sequence each, read one after another | Stopped after 4 minutes |
| The same with a prefetch of each 256 relations | 8.2 s |

## The marker

The reader of a saved state ignores it once the log has advanced, and a conversion advances the log.

| Option | Result |
|---|---|
| A committed row that names the state | PostgreSQL must run to read it, but the state is loaded before that. The records before its commit already invalidate the state. It stays after an earlier release has served the branch, and would bring outdated rows back |
| A record that is searched from the stop's LSN | Reads the whole conversion, and fails once that log has expired |
| An object named by the LSN of the start's checkpoint | If that checkpoint is never appended, an earlier release can write its own at the same LSN |
| An object named by the start's term (chosen) | Every frame carries its term, and a term has one writer. The marker precedes the first frame, and any other writer's first frame voids it |

## Hosts of both releases

A host of the earlier release that starts the branch after an interrupted conversion takes it for a
crash, and deletes the state. Nothing in the log makes that release refuse a start before it deletes.

| Option | Result |
|---|---|
| Never move a branch from an upgraded host to an earlier one | The first upgraded host would have no failover, for every tenant |
| The same, unless no other host exists | Loses the rows in the likeliest case, the failure of the first upgraded host |
| Refuse only while the branch has a marker (chosen) | One listing before a move to an earlier host. The host deletes its markers after the commit. Only a branch with an interrupted conversion waits for an upgraded host |

A move whose catalog write is late can still meet a conversion that began after the listing. The earlier host then
revokes the other hosts before its election, and a converting host answers only after its commit. A controller's fence
waits in the same way: without that, a suspension after such a move left 0 of 6,000 rows.

A controller of the earlier release does not check for a marker, so a crash during a conversion emptied the
tables if it picked an earlier host. Now no conversion begins while both a controller and another compute host may run that
release. A node that does not answer counts as one. The refusal precedes the marker and the first frame, so either release can still load the state.
The price is that such a branch has no service on an upgraded host until the controllers, or all hosts, are upgraded. That price
first seemed too high for a crash within seconds, but it costs only time, and only in one order of the upgrade.

| Option | Why not |
|---|---|
| Convert only at format version 3, or once no earlier controller is registered | Also refuses where no earlier host exists, and for as long as an operator keeps the way back open |
| Refuse a spec from an earlier controller | Another controller may perform the failover |
| Copy the state to keys that the earlier release does not delete, and log a shared relation map with a wrong checksum until the commit | Every copy of an instant inside the conversion inherits a deliberately damaged catalog |
| Raise the log's generation or credentials version, which an earlier host checks before it deletes | Neither can be lowered again |

Deleting every wait also lost the rows of an earlier host in a stall of 4 s, which that release alone survives. So a
failover and a fence still wait 10 s for such a host, and its successor must be of its release. They no longer ask
a page node whether the branch has unlogged tables, so during an upgrade the wait applies to every branch of that host.

With a controller of the earlier release, the same stall still lost the rows. The first guess was the upgraded successor,
which indeed took over without a wait, and now leaves such a writer to the controller. The test still failed: that
controller reassigns at once, and waits only when the new host asks it to revoke the others, a call that had been
deleted. Below format version 3, a host again makes that call before an election with a pending fence.

## The wait for a staged state

The earlier release waited 30 s for a host that was down, and then emptied the tables. Now a start whose log ends
with a clean stop and whose state is not uploaded asks every compute host, and proceeds only if all deny having it. The search past
failed starts is kept, because it tells a clean stop from a crash: after a crash, the start must not wait for the dead host.

## Promotion

The search for stored keys of unlogged sequences was a guess, and is removed. Every stop repeats the values of an
ephemeral sequence, so a promotion promises nothing for them. It still lists each such sequence.
