# A cut-over left other roles' sessions read-only

**Found by** an independent model. After one pooled read by the application's role, 40 of 40 later inserts on the pooled URL failed with `25006`.

**Cause.** A session keeps the database's default from its start. The cut-over ended only the sessions of roles whose privileges `owner` has.

**Fix.** It grants itself `pg_signal_backend` in a transaction that it rolls back, as the initial copy does, and ends the sessions of every tenant role. That has no other cost.

**Test.** `import_cut_over::refuses_exchanged_tables_and_changes_of_what_is_copied_once`.
