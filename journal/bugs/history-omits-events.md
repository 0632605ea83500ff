# The history omitted or miscounted destructive events

**Found by** an independent model that tested history and undo on running clusters.

| Symptom | Cause | Fix |
|---|---|---|
| No event for a dropped constraint, policy or trigger beside `ANALYZE`, a temporary table or a new table | These invalidate unchanged tables, so all of the commit's invalidations were ignored | They are stored, and a query reads the commit's catalog rows through the change index |
| No `delete` after a rewrite in the same transaction | Files were named only as of before the commit | They are also looked up after it, and among its transient rows |
| 1,900 deleted rows were not listed | Unlisted deletes of TOASTed rows had used the hour's ten events | Changes of under ten rows have their own count |
| A copy had a shorter burst, or none, and its undo left rows deleted | The extent was stored at the batch's end, after the branch point | A batch also stores the first extent, and a query adds the rest |
| `--all-commits` used a table's later name | One name per file | One name per file between two renames |
| `--all-commits` counted 50 of 150 rows | The others preceded the cleanup horizon | The summary's count, or no count |
| 641 rows for 200 | Merged subtransactions were rolled back | Such a commit is counted again in the change index |
| An undo deleted a row of `immigration_cases` | Any name that contained "migration" was a tool's table | A list of the tools' whole names |

**Rejected.** Storing a burst's extent at each commit: one key would get a version per commit for an hour.
Not merging subtransactions: their state is stored with each append.

**Not fixable from the log.** A migration's commit of a few rows is not part of its undo. A commit record names
no session, so the same log results if the application makes that commit, and then reversing it would lose a write.

**Cost.** Up to twice as many burst entries. One search of the change index for each described commit that creates
or drops a table with a foreign key or a parent, or combines `ANALYZE` with other writes.
No encoding changed. Summaries that ingest did not store are not recomputed.

**Tests.** The last eight tests of `history` in pg-ingest's `ingest`, of which
`a_migration_includes_its_commit_of_few_rows` is expected to fail, and
`a_copy_inside_a_burst_lists_all_of_its_inherited_commits` in `recovery`.
