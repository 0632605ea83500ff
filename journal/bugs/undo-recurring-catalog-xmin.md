# A catalog row with a recurring `xmin` counted as unchanged

**Found by.** Reading, after [the same mistake for rows](undo-recurring-xmin.md). Each case commits DDL exactly 2^32 transaction IDs after the row's previous version.

| Symptom | Fix |
|---|---|
| An undo missed a schema change of its own commits | A row whose `xmin` is that of a named commit is always compared by its fields |
| A later conversion of a column, also of a partitioned parent, or a later default, was missed, and restored rows got wrong values | An equal `xmin` counts only if a snapshot shows that no transaction with those bits has committed since. Otherwise the log tells whether one of those changed a catalog |
| `diff --sql` missed a conversion | The snapshot where the branches diverged decides in the same way. A column whose bits have recurred counts as altered |

**Wrong guesses.** Without the log, the pass after a wraparound reported a false conflict for the only partition of a table. And each session was to extend an `xmin` to the latest committed full ID with those bits. But a snapshot compute assigns the later IDs again, and commits them.

**Cost.** Nothing before the first wraparound. Afterwards one snapshot query where a table was rewritten since the commits or gets a partition back, and a scan of the change index if the bits have recurred. Not measured.

**Objects with the OID and the `xmin` of a dropped one** have [a fix of their own](undo-recurring-oid-and-xmin.md).

**Tests.** `counters::a_reused_id_hides_no_catalog_change` and `diff::a_script_is_refused_after_a_conversion_with_the_xmin_of_its_column`.
