# An object with the OID and the `xmin` of a dropped one counted as that object

**Found by.** Reading, with [the same mistake for catalog rows](undo-recurring-catalog-xmin.md). Each case commits exactly 2^32 transaction IDs after the first object's creation.

| Symptom | Fix |
|---|---|
| An undo put a dropped table's rows into an unrelated table, or overwrote another large object with equal contents | A snapshot tells whether a transaction with the bits of that `xmin` has committed since. If so, the change index tells whether it created the table's first file or wrote `pg_largeobject_metadata`. Then the undo is refused |
| The same for a large object that is replaced after the undo has read the log | The transaction or script fails once an ID with those bits has been assigned |
| `diff --sql` took such a table or large object for the one where the branches diverged | The same two questions, for each branch. An unknown log counts as a replacement |
| `diff --sql` missed a conversion of a newer table, by a transaction with the bits of the table's creation | After 2^31 transactions since the divergence, equal bits no longer count as one transaction |

**Cause.** Neither an OID nor an `xmin` has an epoch.

| Rejected, without a trial | Why |
|---|---|
| Compare `ctid` too | It only makes the collision rarer, and refuses after a `VACUUM FULL` of the catalog |
| Refuse whenever the bits have recurred | At 15,000 commits a second that is 30% of the tables after a day (computed) |

**Cost.** One query for each undo. After the first wraparound, one more for each step, and one scan of the change index up to the head if the bits of a changed object have recurred. Not measured.
A `VACUUM FULL` of `pg_largeobject_metadata` in that range is a refusal, because the scan knows only the earlier file.

**Tests.** `table-oid-and-xid`, `large-object-oid-and-xid` and `large-object-with-a-recurring-xid` in `counters::a_reused_id_hides_no_catalog_change`,
`diff::a_script_tells_objects_apart_that_share_their_oid_and_xmin` and `diff::a_script_is_refused_after_a_conversion_with_the_xmin_of_a_new_table`.

**Still open,** from reading, without an attempt or a test: a table that is replaced while the undo or its script is pending, a large object that a transaction replaces
which was open when the script was printed, and `diff --sql` of branches without a snapshot of their ancestor.
