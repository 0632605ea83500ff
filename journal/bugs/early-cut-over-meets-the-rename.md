# An early `--cut-over` failed to connect while the copy replaced its database

**Found by** `guide_moves_a_database_in_and_out_and_another_tenant_follows_it`, which failed once under load with "cannot connect to the tenant" instead of `not_found`.

**Cause.** The search for the import's progress connected to the database that the copy replaces. Each attempt to rename it ends its sessions, and the last one refuses those
that have waited for its lock. This is inferred: 16 complete copies beside six polling clients did not reproduce the race.

**Failed attempt.** A third try, although the rename has up to ten. The guide's test had stopped racing with it.

**Fix.** The search opens no session there while the staging database exists and its importing process has a session. That also keeps it from delaying the rename.
The staging database alone proves nothing, because a killed import leaves it behind.

**Tests.** `cut_over_during_the_initial_copy_needs_no_session_of_the_replaced_database`. The guide's test races with the rename again.
