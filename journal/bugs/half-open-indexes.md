# A miss while PostgreSQL opens a table's indexes

**Symptom.** A backend crashed in PostgreSQL's regression suite under continuous eviction, at an ordinary `INSERT`.

**Cause.** The [prediction of known keys](../known-keys.md) runs inside a read, and compared the missed file with the target's open indexes.
`ExecOpenIndices` publishes their count before it fills their array, and reads catalogs in between. Such reads are meant to be skipped, by
their file number, but a catalog that `VACUUM FULL` has rewritten has the number of a user's table. The crash address showed a null
element of that array; the rewritten catalog is inferred from the code.

**Fix.** The array is read only once the new row has a TID, which it gets after the indexes are open.
