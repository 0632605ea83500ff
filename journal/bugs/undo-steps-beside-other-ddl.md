# An undo refused a concurrent index statement or a restore beside other commits

**Found by** an independent model that tested `history` and undo under traffic.

**Symptom.** The undo that `history` printed for `CREATE INDEX CONCURRENTLY` failed with `undo cannot reverse: alter index`, if another session's DDL lay between its three commits.
So did that of `DROP INDEX CONCURRENTLY`, and of a `pg_restore`, whose later commits set owners and grants.

**Cause.** Such a commit divides the named ones into steps, and each step had to be reversible alone. No command clears `indisready` or creates an invalid index.

**Fix.** Such a change is deferred to the earlier steps. An alteration is reversed by the drop of the object that one of them created, and the check for later changes
expects the altered fields. The drop of an invalid index moves to the step that made it invalid. Either needs the entries to be equal between the steps, so that no other commit's change
is lost. What remains is refused as before.

**Rejected, without a trial.** Joining the steps across other sessions' DDL: the difference of two snapshots would have their changes too.

**Cost.** Such a refusal comes after all steps have been read.

**Tests.** `actions::the_undo_of_a_concurrent_index_statement_succeeds_beside_traffic` and `false_conflicts::later_steps_alter_what_an_earlier_one_created`.

**Wrong guess.** Deferring alone did not help: an index that is invalid at the end of its step had no statement, and so was not dropped. It is now, also after a failed build or `CREATE INDEX ... ON ONLY`.
