# An undo attached a restored partition's index

**Found by** an independent model, and left open by [an earlier fix](undo-changes-definitions-of-children.md).

**Symptom.** A partitioned table had an invalid index from `CREATE INDEX ... ON ONLY`. The undo of a partition's drop or detachment succeeded, and attached that partition's index to it.

**Cause.** `ATTACH PARTITION` attaches a matching index for each of the parent's, valid or not, and builds one if there is none. The verification does not compare an index's parent.

**Fix.** The plan lists the parent's indexes that lacked a valid index of a returning partition. The undo is refused while one of them exists and is still invalid, and names it.
Once it is valid, the partition needs an attached index, as for one that was added since.

| Rejected, without a trial | Why |
|---|---|
| Detach the index afterwards | No command does. A superuser's function would have to edit `pg_inherits`, `pg_depend`, `pg_class` and `pg_constraint` |
| Drop the parent's index and create it again | That drops the other partitions' attached indexes, and rebuilds them under the undo's locks |

**Cost.** Such a partition's rows return only after the parent's index is dropped, with those attached to it. Two catalog queries for each parent.

**Test.** The four cases from `partition-with-an-unattached-index` on, in `a_child_keeps_its_own_definitions.scenario`.
