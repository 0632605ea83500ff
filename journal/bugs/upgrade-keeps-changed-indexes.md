# After an upgrade, text search indexes missed rows

**Found by** an independent model. A GIN index found 0 of 10 rows for "added". An index on `unaccent` missed rows too. The documents admitted this only for ICU.

**Cause.** PostgreSQL 18 has other stemmers and another `unaccent.rules`, and the upgrade keeps every index's pages.

**Fix.** The rehearsal refuses such indexes, and prints their definitions. PostgreSQL records no dependency on a built-in function or of a string body, so the check follows names through the tenant's functions,
and counts any `EXECUTE`. A branch that 0.2.0 has upgraded marks them invalid before it admits clients, and rebuilds them concurrently.

| Rejected | Why |
|---|---|
| Rebuild inside the upgrade | The branch would be closed for a time that grows with its data |
| Rebuild after every upgrade, like the repair | Production would scan its tables meanwhile without the user's knowledge, and the rebuild can fail: `REINDEX` of 18 ignores `search_path` |
| Refuse every index with a tenant's function | Most such functions are unaffected |

**Cost.** The user rebuilds these indexes. The repair also rebuilds those that were created after the upgrade, once. Until then queries scan, and `ON CONFLICT` cannot use such an index.
A stored `tsvector` is a row's value, which no upgrade changes.

**Tests.** `upgraded_catalog::upgrade_refuses_changed_indexes_and_changed_privileges` and `start_repairs_a_branch_that_the_previous_release_has_upgraded`.
