# Several major versions in one cluster

**Where a host's versions live.** A field in the stored node record would need a format version. They are in the
reply to a ping instead. Placement removes the hosts that lack a version from its view, so they count as down, and
the existing failover moves a branch off a host whose installation was removed. A host that has never answered
stays a last choice.

**Installing 18.** micromamba is in neither Debian 12 nor PyPI. The conda project's py-rattler is on PyPI, and
installed PostgreSQL 18.6 with pgvector and PostGIS in 2.8 s from a nearby cache. `make` now needs only Python.
One run on a loaded machine ended with a segmentation fault with the packages in place, presumably during the
interpreter's shutdown, which the script now skips. Three runs as an ordinary user then passed.

**Import into an existing tenant.** Cleaning up a failed import in place could drop what another session had written
meanwhile. The copy is built in a staging database and renamed, and the replaced database is dropped only if it is
still empty after the rename.

**Which pg_dump.** The first version used the target's, as PostgreSQL advises. With 18.6's, a table of 15.20
failed with `unrecognized parameter "pg_attver"`: the source's minor release is the later one, and reserves that column
option. The import now takes the oldest version that can read the source. Sources of 16.14 and 17.10
were imported once, with equal rows.

**NOT NULL in undo.** In 18 it is a row of `pg_constraint` with a name, `NOT VALID` and `NO INHERIT`. Treating it as
a column's flag would lose those, so on 18 it is an ordinary constraint and the flag is ignored. An existing
partition whose constraint has another name than its parent's gets it back as a local one.

**Temporal foreign keys.** Their catalog operators test for an overlap, so the ordinary check would accept a child that is only
partly covered. Undo aggregates the periods of the parents that remain or return. A covered child depends on every
returning parent that overlaps it, which can hold back more rows than necessary, but never admits a violation.
