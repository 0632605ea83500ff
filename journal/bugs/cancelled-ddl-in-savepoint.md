# DDL that was cancelled in a savepoint stayed in effect

**Found by** an independent model that tested [the earlier fix](cancel-loses-cache-invalidation.md).

**Symptom.** A transaction truncated a partition. In a savepoint, `DISABLE TRIGGER` on its parent timed out in a page wait. After `ROLLBACK TO`, the
trigger did not fire, and a row that it rejects was committed.

**Cause.** `InvalidateSystemCaches` skips relations that the open transaction has created or rewritten.

**Fix.** A callback records each relation that is invalidated in a transaction with an ID. The reset also invalidates those by OID.

**Cost.** One set entry per relation, until the transaction ends.

**Test.** `truncated_partition_keeps_its_trigger_after_a_cancelled_change_in_a_savepoint`.
