# `--column` divided its commits too little, too much, and differently from the last release

**Found by.** An independent model that checked the fix for [inserted rows](undo-column-of-inserted-rows.md).

| Symptom | Cause | Fix |
|---|---|---|
| An inserted row kept its wrong value after a `VACUUM FULL` in the period | The update's position was not that of the insert | Once a file with inserted rows is dropped, any update may be one of theirs |
| The same after an inserted row had moved to another partition | With any move, every insert was joined with its updates | With masked columns it never is. The move of an older row is refused there anyway |
| 40 uploads in the period took 40 s on a loaded machine, and 1,001 were refused | Each commit with a large object became a step | A step ends only before the update of a row that it inserted. 1,001 uploads took 1 s |
| After an upgrade, a repeated undo overwrote a later value, or took unreversed rows for reversed | The steps and change IDs differ from those in the entries of release 0.2.0 | An entry of that release for the same commits and columns is a refusal |

**Rejected.** Reading such a repetition with the old steps would succeed, and leave the inserted rows wrong. Dividing only for the
selected tables would make the ledger's identity depend on `--table`.

**Remaining, by reading.** A period in which uploads or moves alternate with inserts and their updates still has a step for each. During a rolling upgrade, a
host of 0.2.0 does not recognize such an undo of this release.

**Cost.** One query of the ledger.

**Tests.** The last four cases of `selection::a_column_returns_in_rows_that_the_commits_inserted`.
