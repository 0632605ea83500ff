# An undo removed or left definitions of a child table

**Found by** an independent model, which compared dumps from before a migration and after its undo.

**Symptom.** Each of these undos succeeded.

| Undo of | Result |
|---|---|
| `SET NOT NULL` of a partitioned table, on 15 | A partition lost its own `NOT NULL` |
| `ALTER INDEX ... ATTACH PARTITION` | The index stayed attached |
| `ALTER TABLE ONLY ... DROP` of a column or a check | The children's copy stayed local |

**Cause.** The verification covers the entries that the commits changed. On 15, `DROP NOT NULL` always recurses into the partitions, and so changed others.
The entries omit `attislocal`, `conislocal` and an index's parent, which also change whenever a table is attached or detached.

**Fix.** The plan lists the partitions' columns that were `NOT NULL` before. Those that still are get it again directly after the parent's `DROP NOT NULL`,
by OID and before the rows, so a renamed or dropped partition and an earlier step's reversal are unaffected.
The three omitted fields are compared for children that keep their parent. A difference is a change like any other: it is refused by name, or left out with `--table`.

**Rejected, without a trial.**

- Comparing every entry of the affected tables before the commit. An undo changes other entries on purpose: a later partition follows its parent's conversion, and a restored one gets later columns. Each would need an exception.
- Reversing the two commands. PostgreSQL cannot detach an index, so the parent's would have to be built again. A child's check keeps its `coninhcount` after `ONLY`, and a second merge would raise it.

A restored partition's unattached index is [a bug of its own](undo-attaches-index-of-partition.md).

**Test.** `a_child_keeps_its_own_definitions.scenario`.
