# A diff script restored `regclass` values by their old names

**Found by** a model that tested `diff --sql`. The second symptom was found during the fix.

**Symptom.** After the object's rename, the script failed. If another object had taken the name, the restored value referred to that one.

**Cause.** A script writes values as text.

**Fix.** An object of the common ancestor is written with its name in the new branch.

**Rejected.** Writing OIDs, as an undo does: diverged branches give one OID to different objects.

**Cost.** A table is scanned up to twice more for each such column, and the script starts a snapshot compute at the branch point.
After a rename, the column's distinct values are held in memory.

**Test.** `exactness::writes_a_script_for_a_reference_to_a_renamed_object` in `pg-diff`. The generated test now checks such scripts too.
