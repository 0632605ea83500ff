# An import omitted a membership of `owner` without a note

**Found by** an independent model that tested the latest fixes of the operator's tools.

**Symptom.** On PostgreSQL 18, in a tenant with another database, `owner` lacked the source's `pg_read_all_data`, and no note said so.

**Cause.** The check counted the row that `owner` always has there, with `ADMIN` but neither `INHERIT` nor `SET`.

**Fix.** Such a row counts only if the source's membership has neither option too.

**Test.** `import_access::lists_an_omitted_membership_of_owner`, on 18.
