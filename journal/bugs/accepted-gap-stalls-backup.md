# A gap that a recovery had accepted kept the next backup incomplete

**Found by** an independent model that checked [a related fix](first-copy-needs-object-below-horizon.md).

**Symptom.** After `recover --skip-damaged`, the new backup's first copy never ended, so no tenant could be recovered again until the gap had left the window.

**Cause.** Nothing recorded that the gap was accepted, and the copy waited for it as for log that is not archived yet.

**Fix.** The recovery stores `accepted_gap_end` in the branch's record: the LSN that its layers reach. The copy and the check treat it as they treat the horizon, so they need the layers up to it, and the log from it on.

**Rejected.** Raising the horizon discards history that the layers still restore. Letting the backup node skip any gap: it cannot tell a loss from uploads that end out of order, and the drill would pass a backup with a loss that nobody has accepted.

**Cost.** The drill no longer requires that branch's log below the LSN.

A log object that the primary loses is [another bug](lost-log-object-stalls-backup.md).

**Tests.** `first_copy_completes_after_a_recovery_has_accepted_a_gap`, which was an expected failure.
