# The undo of `ATTACH PARTITION` kept the parent's foreign key

**Found by** an independent model, which compared dumps before migrations and after their undos.

**Symptom.** The undo succeeded, and the detached table had a foreign key that it had never had. If it had had an equal key of its own, the undo failed with `constraint ... already exists`.

**Cause.** A partition's copy of a foreign key is no catalog entry, so its creation was no change, and its adoption was a drop. `DETACH PARTITION` makes each copy a key of its own.

**Fix.** After the detachment, the undo drops the copies that the table had at the end of the commits. It then recreates the table's own keys as for any drop.

**Rejected.** Dropping the copies that exist at the time of the undo would lose a key of the table that a later key of the parent has adopted.

**Cost.** A recreated key is validated again, which reads the table.

**Test.** `a_detached_partition_has_only_its_earlier_foreign_keys`.
