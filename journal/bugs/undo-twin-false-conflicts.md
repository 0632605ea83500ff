# False conflicts that the twin-branch test found

## How they showed

Each undo failed with a conflict or skipped rows. The first two had been taken for gaps of the oracle. The last two were known issues.

| Case | Cause | Fix | Scenario in `undo_schema::restorations` |
|---|---|---|---|
| A child returns to its partition, and its parent has changed (seed 1530089) | The insert of the move counted as a restored reference | A move that keeps its reference is not checked | `kept-parent` |
| A created table was clustered since (seed 1820138) | `indisclustered` counted as a change of the index | It is ignored, as in the named commits | `clustered` |
| A row returns to its key with its children, and the row that had its new key is a conflict (seed 1540337) | It depended on that row, and was skipped with it | It depends on the reversal of its children | `skipped-predecessor` |
| An undo in a table without a key is reversed and repeated | The reversal's versions were sought at the old `ctid` | The rows are traced | `keyless-repetition` |
| An undo that skipped rows is reversed and repeated | The reversal discarded the skipped IDs | It keeps them | `skipped-row` |

## Changes of the oracle

| Seed | Change | Reason |
|---|---|---|
| 1830097 | Accepts a conflict if a created table has lost a column since | Dropping the table would discard that commit |
| 1840097 | Accepts the refusal of a merge after a commit that rewrote and wrote the table | Documented |
| 1540401 | Accepts the refusal of `--only` after one commit rewrote a table again after `CLUSTER` | `CLUSTER` logs no rows, so the first copy is unknown |
| 1540230 | A replacement may be skipped whole also if another commit wrote between its insert and a later change | It already could otherwise |
| 1840091 | Accepts a conflict after one commit renamed a column twice and rewrote the table | The change index has only the number of updates of `pg_attribute`, so the second may be an `ALTER TYPE` |

An independent model had called two rules too loose. A later ` DEFAULT ` in any related statement explained a conflict: now only a column
that is added to the created table does. A changed parent permitted a script's conflict: now only a net change does.
We tried to require that conflict, but seed 1840640 showed that the script can end before the write commits.
A change outside the key must count, because a script cannot tell an update from a replacement.
