# A tenant could flood its compute host's log

**Found by** an independent model that tested the isolation of tenants.

**Symptom.** `RAISE WARNING ... USING ERRCODE = 'XX000'` in a loop wrote 144 MiB a second to the host's own log.

**Cause.** The host copies lines whose SQLSTATE concerns the operator, and a tenant can choose the SQLSTATE.

**Fix.** Each server may add 100 such lines at once and one a second, of 2 kB each. The next line that passes counts the omitted ones.
Telling a tenant's message from PostgreSQL's would not do, because a tenant can also cause real errors of class 53 at any rate.

**Cost.** In a flood, the host's log can lack a real warning of that server. The tenant's stored server log has its own limit.

**Test.** `warnings_of_a_tenant_do_not_flood_the_log_of_its_host`.
