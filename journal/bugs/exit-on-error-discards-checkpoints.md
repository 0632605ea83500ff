# `exit_on_error` made checkpoints discard their writes

**Found by.** An independent model that tested the PostgreSQL side.

**Symptom.** With `--postgres-setting exit_on_error=on`, committed rows vanished after a checkpoint.

**Cause.** The checkpointer sets `ExitOnAnyError` for its shutdown checkpoint, and the library took that as the
sign to discard writes. The variable is also that setting.

**Fix.** It counts as a shutdown only while the setting's configured value is off.

**Rejected, and wrong guesses.** Refusing the setting would stop hosts that have it from starting, and would not
cover `ALTER SYSTEM`.

**Cost.** With the setting on, PostgreSQL 18 writes all dirty buffers at a suspension, and that suspension still
fails on a full disk.

**Tests.** `shutdown_writes::checkpoint_keeps_its_writes_with_exit_on_error` reads 0 of 100 rows on 5a2e65e.
