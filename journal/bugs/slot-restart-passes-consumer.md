# A slot's `restart_lsn` passed its `confirmed_flush_lsn`

**Found by** an independent model that adapted public bug reports about other systems.

**Symptom.** After a suspension, Debezium with heartbeats compared `restart_lsn` with its offset, took the log for lost, and stopped.

**Cause.** A caught-up slot restarts at the end of the log, so that it needs no log below the horizon. Its confirmed position stays.

**Fix.** `pg_get_replication_slots` reports the earlier of the two positions. No change lies between them, so the slot can continue from either.
No hook surrounds a built-in function, so the shim replaces its entry in `fmgr_builtins`, only in a server that may have slots.

**Rejected.** Moving the confirmed position too: a consumer takes that for another client's work. Leaving the restart position: the slot would expire.

**Cost.** The view can overstate how much log a caught-up slot needs.

**Test.** `an_idle_slot_passes_an_analysis_and_no_change`.
