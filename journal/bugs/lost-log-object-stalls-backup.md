# One lost log object kept a new backup incomplete for every tenant (partly open)

**Found by** an independent model, and left open by [an earlier fix](accepted-gap-stalls-backup.md).

**Symptom.** The primary had lost or damaged a log object in the window, and no copy existed. The first copy never ended, so no tenant could be recovered.

**Cause.** The copy waited for that log as for an upload in flight.

**Fix.** The copy continues after a gap if a later object exists, the gap is above the horizon, no log node supplies it, and the primary's layers reach past it. The gap must also lie below a position that is known to be archived, hold a damaged object, or have kept a manifest waiting for 30 s.
Neither the tenant's record nor its later log counts before the backup's layers reach past the gap, so the backup's time stays true for the head.
Nothing accepts the gap: the drill reports it, `recover` needs `--skip-damaged`, and each audit raises `bunting_backup_failures_total`, and copies the object once it is back.
A wrong guess, as for an upload that is 30 s late, heals in the same way.

The first attempt asked only the log nodes that had reported the log, which are none just after a start. It skipped log that they had, and `damage_is_not_copied_and_a_wrong_bucket_is_refused` failed. It now asks the record's members, and skips nothing while two are silent.

**Rejected.** Letting the scrubber store `accepted_gap_end`: the backup would wait for its daily pass, and the drill would pass a loss that nobody has accepted.

**Still open.** The lost object is its log's last one, or no layer has reached past it. A recovery would end before that object, so the lag is true. In the first case, a commit on the branch ends the wait.

**Cost.** For each such gap and audit, two listings and the reads of the record and the manifests. The search for a log's end has one more listing if the layers are ahead of it.

**Tests.** `first_copy_completes_after_the_primary_has_lost_a_log_object`, which was an expected failure, and `backup_without_a_damaged_log_object_recovers_the_head_from_its_layers`. Both failed before the fix.
