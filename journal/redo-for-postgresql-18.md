# Redo for a second major version

One page node has to ingest the WAL of PostgreSQL 15 and 18, without a second copy of redo, without changing
what a stored delta means, and without slowing 15. I diffed the record headers and redo routines of 15.20
and 18.7 with their comments removed. Of 82 page-changing record types, seven needed another compiler.

## Where the version goes

| Option | Consequence | Used |
|---|---|---|
| Read it from the WAL page header | A commit's frame is usually shorter than a page and has no header | No |
| A field of every decoded record | Log nodes split the log for shards, so two requests and their cache key would carry it | No |
| Redo generic over a version trait | Two copies of 82 compilers in the binary for seven differences | No |
| An argument of compilation, from the template's `pg_control` | The type table of 15, and a list of overrides for 18. No message changes | Yes |

Only the last was built. I first expected the splitter to need the version too. It does not: both versions
have the same type codes and the same flags for rows and the visibility map. It recognizes rows of `pg_class`
by their column count, and now accepts either count, which at worst sends shard 0 a record too many.

The combined prune and freeze record compiles to the existing `Prune` and `Vacuum` operations and one
appended operation, `FreezeGroup`. Expanding it to the old `Freeze` would store 12 bytes per tuple, not 2.

Data checksums stay off. They make PostgreSQL log a record for the first hint bit of a page after each
checkpoint, and every page read would have to compute one. Layers and messages have their own.

## What the oracles showed

The diff showed one change that I had not expected: 18.6 names the visibility-map page in insert, update,
delete and lock records, and 18.0 does not. Three places took a record's last block for the old tuple's page.
The change index would have recorded wrong row positions.

| Run | Result |
|---|---|
| After-images of every record type, with pgvector (95 MB of WAL) and PostGIS (313 MB) | Equal at the first run |
| After-images of the isolation suite, 8.3 GB | Equal |
| After-images of the regression suite, 11.1 GB | Seven lock records lacked an all-visible bit. `CREATE DATABASE` logs a map page's entries as a hole, so stock recovery lacks it too, and a missing bit is safe. On 15 those records have no image to show it. The test now accepts missing bits in such maps only |
| Stock recovery on 18.6 | Equal |
| The same, also comparing the LSNs of map pages | Differed in a copied database: stock redo sets the LSN only if a bit changes. Ours sets it when the primary did. I kept the mask |
| Stock recovery on 18.0 | Three tests differ, each only in the offset of the next multixact. We store it, as 18.6 does; 18.0 leaves zero until it creates that multixact. The comparison stays strict |
| History | One event had no row estimate: without autovacuum, an index build of 18 does not update `reltuples`. The test now runs `ANALYZE` |
| The cluster suites `exactness` and `retention` | Passed unchanged |
| `make test-cuts CUT_COUNT=20`: 41 cuts of 699 MB that a compute wrote during both suites | Equal to stock recovery. The run with 200 cuts was not repeated on 18 |

Debian 12 has no source package of 18, and conda-forge's build has the test drivers but no tests. The suites
come from Debian's development suite, which had 18.6, as conda-forge did.

## Cost for 15

Decoding, compiling and listing the row changes of 256,165 records of pgbench's tpcb-like script, in a release
build on a shared 32-core machine. Each figure is the best of 100 passes, and the builds ran alternately.
The whole page node was not measured again.

| Commit | Nanoseconds per record |
|---|---|
| Before (bd431d5) | 81.4, 82.0, 84.6, 79.9, 84.3 |
| After (a8071cc) | 78.0, 79.4, 80.3, 80.0, 81.9 |
