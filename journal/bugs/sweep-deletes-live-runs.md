# A takeover during a sweep for orphans let the sweep delete live runs

**Found by** an independent model that read every deletion of a layer, after [false reports of damage](missing-layer-without-damage.md). No run of a cluster is known to have shown it.

**Symptom.** The current manifest named runs and a segment that were deleted.

**Cause.** The sweep checked its candidates against one manifest, and then read the handle's manifest again to see whether the handle was the owner. It took all of these:

1. The previous owner publishes a compaction or a cleanup after the new handle has loaded the manifest. The new objects have a lower generation, and the loaded manifest does not name them, so they look like orphans.
2. The handle starts a sweep before it has written a manifest. A cleanup that changes the horizon writes one first, so this needs one that changes nothing.
3. A flush, a job or the background takeover writes the manifest while the sweep loads segments for its check. The sweep then saw its own writer ID, and skipped the second check.

**Fix.** The check and the test of ownership use the same manifest.

**The other deletions.** Each one follows this handle's own write of a manifest that drops the object, or concerns an output of this handle that no manifest names. d1783ddc changed only which earlier manifests a deletion waits for, not what is deleted, and every view holds the manifests of its runs.

**Test.** `takeover_during_a_sweep_keeps_the_last_runs_of_the_previous_owner`.
