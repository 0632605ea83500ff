# An early `--cut-over` failed to connect while the copy replaced its database

**Found by** `guide_moves_a_database_in_and_out_and_another_tenant_follows_it`, which failed once under load with "cannot connect to the tenant" instead of `not_found`.

**Probable cause.** The search for the import's progress made two attempts. The rename can end the first one's session, and then refuse the second, which has waited for its lock.
This is inferred: 16 complete copies beside six polling clients did not reproduce it.

**Fix.** A third attempt. The test is unchanged, and no test forces this order.
