# A diff script skipped a row after `VACUUM FULL`

**Found by** an independent model that tested the recovery tools.

**Symptom.** A large object was edited, and got a grant after a `VACUUM FULL` of the database. The script skipped the row that referred to it.

**Cause.** [The trace of the object's row](diff-script-recreated-large-object.md) followed positions in one file, and the rewrite moves the row to another.

**Fix.** At each commit that drops the file, a snapshot gives the new positions of the rows that were not deleted.

**Rejected.** Tracing backwards from the current row needs no snapshot, but cannot see an `lo_unlink` between two rewrites.

**Cost.** One snapshot compute per rewrite, if an object's contents and row both differ.

**Test.** `diff::a_script_recognizes_an_edited_large_object_after_vacuum_full` in `recovery`.
