# The timeline counted rows that were rolled back

**Found by** the model that fixed the same count in the events of `history`.

**Symptom.** A transaction deleted 200 rows, and rolled back 1,500 subtransactions. The activity included most of their rows.

**Cause.** Past 1,024 open subtransactions, ingest merges their counts to bound its checkpoint. A rollback cannot subtract them.

**Fix.** Ingest stores an entry for a commit whose merge was followed by an abort record with an unknown ID. A query counts that commit
in the change index, and subtracts the difference. The entry has the encoding of the other activity, so the previous release can compact it.

**Rejected.** Keeping each subtransaction's counts in memory would make stored values depend on restarts of ingest.
Counting every merged commit again would slow the timeline of a tenant whose batch jobs never roll back.

**Cost.** Commits that were ingested earlier, or that started before the horizon, keep their counts.

**Test.** `history::activity_omits_many_subtransactions_that_are_rolled_back` in pg-ingest's `ingest`.
