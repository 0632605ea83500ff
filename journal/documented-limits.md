# Documented limits that stay

An independent model listed where the documents promise less than the design goals. These limits remain. Every option below was rejected by
reasoning, and none was built.

## Unlogged tables are empty after a crash and in a copy

An insert of 100,000 rows on PostgreSQL 18 wrote 9.6 MB of log for an ordinary table, and 40 bytes, its commit record, for an unlogged one.
So no prefix of the log holds those rows.

| Option | Why not |
|---|---|
| Make PostgreSQL log them | `RelationNeedsWAL` is a macro in each access method, which a preload library cannot replace |
| Log their changed pages at each commit | The pages are in shared buffers, where other sessions keep changing them. Images that are taken one at a time can hold half of an index split, so a copy would answer wrongly. A consistent set needs every writer of the table to stop at each commit |
| Give a copy the last clean stop's rows | They are from another instant than the copy's other tables |
| Create every table as logged | This would keep the rows, by removing the feature. Catalogs, dumps and PostgreSQL's regression tests would differ from a stock server, and a tenant would pay for log that it has declined |

`ALTER TABLE ... SET LOGGED` gives a table every promise.

## The password of a tenant's role opens the source too

It is the source's password, and an exact copy has the same roles. A copy's user [can no longer read its verifier](bugs/copy-reveals-verifiers.md),
and a password that is set on the copy opens nothing else. The source cannot tell the application from someone who has been told the application's password.

## A rebooted log node beside a lost one stops new computes

The two reachable disks hold the same bytes whether or not the rebooted one is an old copy ([rollback.md](rollback.md)).

## An outage of the object store stops restores, and in the end commits

A restore must pin its branch point in the record that cleanup reads. Without that write, a controller that still reaches the store could delete the copy's history.
Unarchived log exists only on the log nodes, so a full budget must stall commits. Ten minutes at 40 MB/s follow from the default of 32 GiB, and a larger disk extends them.

## Some damaged objects need the bucket's backup

A template, an archive object, and a manifest or layer from before the horizon have no other copy, and nothing to compute them from. The design assumes that the store
keeps what it has confirmed. Damage is an error and never a wrong page. A scheduled `verify` would find it sooner, but reads every object of each tenant, so its interval is the operator's choice.
