# After `--abandon`, another role's sessions stayed read-only

**Found by** an independent model that checked [the end of the source's sessions](cut-over-keeps-source-sessions.md).

**Symptom.** The role in `--from` had `pg_signal_backend`, and the application had a role of its own. After a cut-over and `--abandon`, each of its writes failed with `25006` until it was restarted.

**Cause.** The cut-over ended its sessions through `pg_signal_backend`, and they reconnected with the read-only default. `--abandon` ended only those of roles whose privileges it had.

**Fix.** Both use one list of sessions. PostgreSQL hides the start of another role's session, so `--abandon` ends each such session.

**Test.** `abandonment_ends_the_read_only_session_of_another_role`.
