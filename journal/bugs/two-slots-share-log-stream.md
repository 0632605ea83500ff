# One statement could not read two slots

**Found by** an independent model.

**Symptom.** `invalid record length`, if both slots restarted on one WAL page and the later was read first.

**Cause.** The second decoder reused the first one's stream, whose bytes before its restart position are zeros.

**Fix.** A stream is reused only from the position at which it was opened. It costs nothing otherwise.

**Test.** `one_statement_reads_slots_in_any_order`.
