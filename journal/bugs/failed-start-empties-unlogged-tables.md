# A failed start emptied the unlogged tables of a suspended branch

**Found by** an independent model that tested the PostgreSQL side.

**Symptom.** A page node died while a cleanly suspended branch woke. The repeated start had empty unlogged tables, with no error.

**Cause.** A start looked past failed starts only if they had logged nothing but a checkpoint. PostgreSQL also logs its
parameters before it is ready, and the host's first session commits.

**Fix.** A start that fails after PostgreSQL is ready now ends with a clean stop, whatever it has logged. If the host
dies instead, the next start looks past one record after each checkpoint, provided that no transaction ID was assigned. That also
recovers a log that an earlier release left in this state.

Writing the compute's parameters into the control file was rejected: it covers neither the first commit nor existing logs.
So was accepting any log without a commit: a vacuum can advance `relfrozenxid` without one, while its frozen pages are lost.

**Cost.** After a crash, a branch with unlogged relations reads one more boot state.

**Test.** `unlogged_tables_survive_starts_that_fail_after_postgres_is_ready`.
