# A column filter depended on later definitions

**Found by.** An independent model that repeated undos, and changed tables between the commits and their undo.

| Symptom | Cause | Fix |
|---|---|---|
| After any `CREATE TABLE` or `ADD COLUMN`, a repeated undo with a column filter reversed its rows again | The ledger identified the filter by the masked columns of all current tables | A further entry maps the request's names to the identity of the first undo. Earlier releases ignore it |
| `--ignore-column events.note` did not apply to a partition that was detached since, or to a renamed table | `--table` is looked up at the commits, but a column's table only at present | Both are looked up at the commits. An ignored column is ignored under either name |

**Wrong guess.** The names alone as the identity: a scenario repeats `--column name` as `--column t.NAME`, and failed.

**Rejected.** An identity from only the changed tables' columns needs the changes first, but the ledger is read before those, and a dropped column would still change it.

**Remaining.** After such DDL another spelling of the filter is another undo, and so is always the undo without it. [Its restored rows are conflicts](undo-restores-row-twice.md).

**Cost.** A filter with a table's name reads the catalogs of up to three snapshots.

**Test.** `selection::a_column_filter_outlasts_later_definitions`.
