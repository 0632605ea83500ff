# A hint bit hid a value that a function still held

**Found by** an independent model that tested the limits of plain SQL.

**Symptom.** A PL/pgSQL function selected a large value that its own block had inserted, and the block rolled back. After the pages were evicted, the
variable failed with `XX001 missing chunk number 0 for toast value`. A stock server returns the value.

**Cause.** The page node set `HEAP_XMIN_INVALID` on every row of an aborted transaction. `HeapTupleSatisfiesToast` trusts that bit, and never sets it for an
aborted insert, so on a stock server such chunks stay readable until `VACUUM`. It ignores the bits of `xmax`, so those hints are harmless.

**Fix.** A row with three columns gets no such hint. Every chunk has three.

**Rejected.** Asking whether the file is a TOAST table, which a page node cannot know without the catalogs. Dropping the hint for all rows, which costs more lookups.

**Cost.** PostgreSQL looks up the aborted rows of a table with three columns in `pg_xact` itself, once.

**Test.** `chunks_of_a_rolled_back_value_get_no_hint`. The reproduction failed on the release, and holds now. The test itself was not run on the earlier code.
