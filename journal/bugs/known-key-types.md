# A known key of another type

**Symptom.** With a cold cache, two kinds of `INSERT` crashed their backend: one of a whole row that an index on an integer expression had
found, and on PostgreSQL 18 one of the `RETURNING` list of a partition whose columns have another order than those of a pruned one.

**Cause.** The [prediction of known keys](../known-keys.md) took a scan's key for the value of a column with the same number. A whole row and
an index's expression both have the number 0, and the plan's `RETURNING` list has the numbers of its first partition. The integer key was then
read as a pointer to a value of variable length.

**Fix.** A key stands for a column only if both have the same type.
