# A diff script gave a restored row another large object

**Found by** a model that tested `diff --sql`.

**Symptom.** An object was unlinked, and another was created with its OID and granted. The restored row referred to the new contents.

**Cause.** A grant explained the new `xmin`, so the object counted as edited. Two snapshots cannot tell these cases apart.

**Fix.** If both the contents and `xmin` differ, the change index follows the object's row in `pg_largeobject_metadata` from the
branch point, in each branch. Only a chain of updates that reaches the current `xmin` proves that it is the original.
Without that history, the row is skipped with a warning.

**Rejected.** Comparing the chain's last position with the current `ctid`: after a vacuum, a new object can reuse the position.

**Cost.** Such a script searches the change index of both branches since they diverged. After that history has expired, a row
whose object was only edited and granted is skipped too.

**Open.** An independent model that tested the recovery tools found that the row is also skipped if `VACUUM FULL` rewrote
`pg_largeobject_metadata` before the grant. Continuing the trace needs a snapshot at each rewrite, which was not attempted.
Expected failure: `a_script_recognizes_an_edited_large_object_after_vacuum_full`.

**Tests.** `recovery::diff::a_script_tells_an_edited_large_object_from_a_recreated_one`, which took over the edited case because
a stock server has no change index, and `skips_a_row_whose_large_object_was_recreated_and_granted` in `pg-diff`.
