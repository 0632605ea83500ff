# A saved state retained whole spill objects

**Found by** `temporary_and_unlogged_tables_exceed_the_budget`, which failed once in CI on PostgreSQL 18.

**Symptom.** After a suspension, at least 1 MiB of spill objects remained for good, although their tables were dropped.

**Cause.** A sequence, or a free-space map page that the worker has not logged yet, is spilled like any pinned page. The saved state
then refers to its object, and so retains up to 255 other pages with it. In the test, a catalog's free-space map always met that fate. Its object had
12 to 19 pages in four observed runs, and the test fails if timing puts the page into one of 128. That did not recur in 20 runs, so the
link to the failure in CI is inferred. The new test fails with the same message.

**Fix.** An upload puts the pages that a clean stop would save into objects of their own. Copying them out at the stop was rejected, because a stop
must not wait for the object store.

**Cost.** At most one more object for each upload. Uploads occur only while the spill file is full.

**Remains.** The worker logs only cached free-space map pages. One that is spilled within 10 s of its write survives a clean stop, but a crash or a branch gets its earlier version.

**Test.** `spilled_sequence_retains_no_other_pages_after_a_suspension`: 268 pages remained before, and 6 after.
