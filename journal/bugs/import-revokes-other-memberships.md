# A failed import revoked the memberships of a successful one

**Found by** an independent model that tested the operator's tools.

**Symptom.** Two imports into one tenant overlapped. The second failed, and revoked a membership through which a restrictive policy
of the first applied. A role then read 10 rows in place of 1.

**Cause.** The rollback took every membership of the source that the tenant had lacked at the start for its own.

**Fix.** The memberships are read again just before the import grants its own. Nothing is revoked if the tenant has another
staging database, or a database that is new since the start.

**Rejected.** Only the second reading: the import that grants a membership first can still be the one that fails.

**Cost.** After such an overlap, the failed import's memberships remain.

**Test.** `import_access::failed_import_keeps_the_memberships_of_an_overlapping_import`.
