# An undo overwrote a write that had the mistake's `xmin`

**Found by.** An independent model that committed a write exactly 2^32 transaction IDs after a mistake.

**Symptom.** The undo replaced the later value, and reported no conflict. By reading: two steps were joined across such a write too.

**Cause.** A key and an `xmin` identified an unchanged row.

**Fix.** From 2^32 - 2^28 IDs after the first named commit, the table's rows are locked and followed through the log, and a row that it
shows as written is a conflict. Otherwise the transaction ends with a check that no ID can have recurred.

**Rejected.** A refusal would take half of a busy tenant's week from the undo. Comparing `ctid` and values too only makes the collision rarer.

**Cost.** Such an old undo reads the table's whole log since the commits. A script cannot, so `--sql` is refused for it.

**Catalog rows** had [the same mistake](undo-recurring-catalog-xmin.md).

**Tests.** `later-write` and `write-between-steps` of `counters::a_reused_id_is_no_identity`.
