# An early `--cut-over` failed to connect while the copy replaced its database

**Found by** `guide_moves_a_database_in_and_out_and_another_tenant_follows_it`, which failed once under load with "cannot connect to the tenant" instead of `not_found`.

**Probable cause.** The search for the import's progress made two attempts. The rename can end the first one's session, and then refuse the second, which has waited for its lock.
This is inferred: 16 complete copies beside six polling clients did not reproduce it.

**Fix.** A third attempt. No test forces this order, so it stays in the known issues. The guide's test no longer races with the rename: it cuts over
before the tenant exists, to a tenant without an import's progress, and once the import follows.
