# Clocks that were behind shortened the recovery period of a deletion

**Found by** the model that fixed [the future creation time](future-creation-time.md), in a search for other stored times
that nothing confirms.

**Symptom.** With a window of 10 minutes, a tenant was deleted while the controller and the log nodes were 14 minutes
behind. It was purged as soon as their clocks were corrected. S3's limit on signatures bounds the error to 15 minutes.

**Cause.** The period started at the request's time, and cleanup compared that with corrected clocks.

**Fix.** A tenant's or branch's period starts no earlier than the object store's clock, which also limits cleanup.

**Cost.** A store whose clock is ahead delays a purge by that much.

**Test.** `clocks_that_are_behind_do_not_shorten_a_recovery_period`.
