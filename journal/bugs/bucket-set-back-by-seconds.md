# A bucket that was set back by a few seconds left a gap in the archive (partly open)

**Found by** an independent model, and left open by [an earlier fix](incomplete-copy-at-new-url.md).

**Symptom.** The nodes kept their data directories, and the bucket was set back at its own URL to an instant that had the last heartbeat. The log nodes archived behind a gap.

**Cause.** No member repeats an upload that the store has confirmed.

**Fix, for log nodes that were stopped.** After a start, a node keeps each log that has frames in its journal active until it has listed that log's last archived object. If that is missing, it reads the catalog, which tells a loss from a cleanup or a purge,
and uploads the lost end again. It refuses nothing, so one lost object stops no log. The journal keeps 128 MiB of archived frames; for an earlier loss, the node logs an error.

**Cost.** One listing for each such log at a start, and one read of the whole catalog if an object is missing.

**Attempt, for running log nodes.** The commit "Try holding archived frames", which the next one removes, keeps each frame until three later heartbeats and a listing have confirmed its upload, and uploads it again otherwise.
One run each, with a debug build on a busy machine:

| | Without | With |
|---|---|---|
| `verify` after the last 6 objects were deleted under running nodes | Not run; the expected failure below shows the gap | Fails, and passes 18 s later |
| A node's largest journal, at 32 MB of rows a second for 100 s | 218 MB | 638 MB |
| Bytes that it wrote in the last 60 s | 3,010 MB | 3,041 MB |

So the design works, and the journal's size is bearable. It was removed because it is unfinished, and not because it failed. By its code, it uploads log again that cleanup or a purge has deleted, since it does not read the catalog.
It lets the journal grow to half its budget while no controller runs. Its three listings for each active log in 15 s triple the archive's requests. Two tests that delete a log object would race with its repair.

**Left to try.** That attempt, with the catalog check of the fix above. A set-back to an older instant under running nodes [has no fix](incomplete-copy-at-new-url.md).

**Tests.** `log_nodes_upload_again_what_the_bucket_has_lost_while_they_were_stopped`. `archive_has_no_gap_after_a_backup_is_restored_under_running_nodes` is expected to fail.
