# A failed import left its memberships

**Found by** the model that fixed [the opposite bug](import-revokes-other-memberships.md), as the cost of that fix.

**Symptom.** An import into an existing tenant failed while another overlapped it, or after a database was created. Existing roles
kept the source's memberships, and with them access to the tenant's other databases.

**Cause.** The grants committed before the copy, and a failure had to revoke them. Nothing recorded whether another import relied on the same ones.

**Fix.** The grants are part of the transaction that renames the copy, so there is nothing to revoke, also after `SIGKILL`.
The check of the restrictive policies grants them in a transaction that it rolls back. A refresh grants those of `owner` and
revokes them before its commit.

**Rejected.** A lock for each import makes one wait for a paused other. Reference counts in advisory locks are lost with the compute.

**Cost.** In an existing tenant, a constraint that calls `pg_has_role` runs without the new memberships of `owner`.
Another session's `GRANT` of the same role can wait for a refresh.

**Test.** `import_access::memberships_commit_only_with_the_copy`.
