# A consumer that confirmed in batches lost its slot

**Found by** an independent model.

**Symptom.** A consumer that confirmed everything every 54 s lost its slot in a window of 60 s.

**Cause.** PostgreSQL keeps only the first restart position that it finds after a confirmation. The slot restarted at the start of the confirmed batch, which left the window first.

**Fix.** The shim keeps the later proposals, and offers PostgreSQL the latest one that the confirmation covers. Advancing idle slots from a worker was rejected: it decodes all log twice, and a returning consumer would find its slot in use.

**Cost.** 16 bytes for each unconfirmed `RUNNING_XACTS` record. The slot still restarts at such a record, up to 15 s of commits before its confirmed position.

**Test.** `one_confirmation_moves_the_restart_position_past_its_batch`.
