# `CALL` with a rollback crashed the compute

**Found by.** An independent model that tested the PostgreSQL side.

**Symptom.** `CALL procedure($1)` ended with SIGSEGV if the procedure ran `ROLLBACK`.

**Cause.** The utility hook read the statement after it had run, and the rollback had freed its plan.

**Fix.** The hook classifies the statement first. Only commands that end no transaction are read
afterwards.

**Rejected, and wrong guesses.** The first two versions of the test passed on the old binary with PostgreSQL 15, so
the test runs on 18.

**Cost.** None.

**Tests.** `procedures::procedure_with_a_bound_parameter_can_roll_back` loses its connection on 5a2e65e.
