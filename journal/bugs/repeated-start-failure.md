# A start that always failed kept a client waiting for 60 s

**Found by** an independent model that tested the operator's tools.

**Symptom.** With settings under which PostgreSQL cannot start, a connection failed after 60 s instead of 10 s.

**Cause.** The proxy ends the wait when an error repeats, but each message held another time and process ID.

**Fix.** It compares the messages without their digits.

**Cost.** None.

**Test.** `failed_start_repeats_although_its_process_id_changes`.
