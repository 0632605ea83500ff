# Finds of 1,000 generated cases of the twin-branch test

**Found by** `make test-undo` from seed 1799613942000. Seeds are given by their last three digits. No undo left a wrong row.

| Seeds | Symptom | Cause | Outcome |
|---|---|---|---|
| 246 | `--skip-conflicts` kept an inserted row that it could delete | The row had the former key of another, and depended on that one's reversal because a restored child has the key. But that child is skipped with its parent | The dependency is recorded only if no row gets the key. Test: `reused-key` in `false_conflicts` |
| 209 | A false conflict after `SET SCHEMA` | | [Fixed](undo-false-schema-conflicts.md) |
| 128, 138 and others | A request for `--set` without a documented cause | An undo had recreated the column, and the restored row is from a time without it | The refusal is right. It is documented now, and the test accepts it only after a drop and a later undo in that table |
| 217, 713 | "Missed conflict" of an inserted row that was deleted since | The transaction that was open during the undo reused its key. The undo writes no such row, and may precede that commit | The oracle accepts both orders for exactly that row |
| 139 | One moved row counts as two conflicts | | [Open](undo-counts-moved-row-twice.md) |
| 876 | Two more dependent rows than the oracle permits | A `citext` key went from `Key11` to `KEY11`, which reset a child's reference. Another commit wrote the parent, so that change is a conflict, and the parent returns from a later `TRUNCATE` as `KEY11`. A restored child depends on the conflict that removed its key, although an equal key returns | Open. An independent model replayed the statements: the child and its own child stay deleted and are counted, and the table's other 11 rows return. The oracle is right. Expected failure: `equal-parent-key` in `false_conflicts` |

**A weak oracle.** It accepted a conflict for an inserted row that was deleted since if any later change was untraceable, and a delete always counted as that.
So the exemption covered every such row. It now needs a write after the script or during the undo, a move in that table, a replacement, or a further write of the mistake.
