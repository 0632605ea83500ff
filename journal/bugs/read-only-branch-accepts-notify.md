# A read-only branch accepted NOTIFY

**Found by** an independent model.

**Symptom.** `NOTIFY` and `pg_notify` committed and were delivered.

**Cause.** A notification takes its transaction ID after the callback that refuses a commit with one.

**Fix.** The shim refuses the command and the function, because no later callback can abort.

**Cost.** A statement that names `pg_notify` fails even if it would not call it.

**Test.** `protected_branch_stays_and_a_read_only_one_refuses_every_write`.
