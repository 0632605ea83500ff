# A page node reported a layer as damaged that was rightly deleted (partly open)

**Found by** a fault test whose cluster shared one core, and by an independent model that deleted copies.

**Symptom.** `a verification has failed ... is damaged: object ... does not exist`, although a later `verify` passed.

**Who can miss an object without damage.**

| Handle | Before | Now |
|---|---|---|
| A former owner | Finds the new owner in the stored manifest, and fails as superseded | The same |
| A standby | Fails as unavailable | The same |
| One that a purge has closed during a verification | Logged that warning and returned the problems. `verify` and the scrubber drop those of a purged branch, but cleanup counts a held horizon. No rebuild started | Fails as superseded |
| A new owner whose takeover is slower than the previous owner's compaction and deletion | A read or a job started a rebuild from the outdated manifest. That raised `bunting_page_layer_damage_total` and its alert, could write the deleted objects again, and could fail the read with `cannot be rebuilt` | Takes over, finds the run replaced, and repeats the read |

Only a verification logs that warning, so both sightings fit the third row. For the fault test that is inferred: the first damaged layer came from the branch's first takeover, in assignment 11, as a late copy's would, and nothing recorded the time of its purge. The [sweep's bug](sweep-deletes-live-runs.md) has the same symptom, and is not excluded.

**Fix.** `check_ownership` fails on a closed handle. A rebuild first asks whether an earlier owner replaced the run. That is true only if the handle has missed a manifest, and its own does not name the run, so the loss of a live run is still counted.

**Still open.** A page node that counts as down during a purge is not told to close the branch. It cannot tell that purge from a loss, so a request that is still running there reports damage. A missing segment has [its own fix](misleading-errors-for-missing-objects.md).

**Tests.** `handle_that_a_purge_has_closed_reports_no_damage`, `only_a_run_that_the_previous_owner_has_replaced_may_be_missing`.
