# An undo unlinked a large object that a row referred to

**Found by.** An independent model that combined uploads with `--exclude-table`, `--ignore-column` and `--only insert`.

**Cause.** An object depended only on the staged changes that referred to it. Rows that were left out, or were newer, were not read.

**Fix.** Before the undo unlinks an object, it scans every column of type `oid` or of a domain over it, as `vacuumlo` does. A row that keeps its
reference makes the object a conflict. `--column` selects objects as `--table` does. That alone would have left the later rows.

**Remaining.** An OID in a column of another type is not seen.

**Cost.** A scan of those tables, only in an undo that unlinks an object.

**Test.** `selection::a_large_object_stays_while_a_row_refers_to_it`.
