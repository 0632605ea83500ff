# A failed import purged another client's data

**Found by** an independent model that tested the clients.

**How it showed.** An import waited for a lock. Its tenant was purged and created again. When the import failed, it purged
the new tenant. A table that a client created during an import also failed it, and was purged with the tenant.

**Cause.** The import purged by name, and assumed that nobody else had used the tenant.

**Fix.** The deletion carries the ID of the created tenant. The tenant stays if it has another branch, another database or
an object in the target database. If that cannot be read, the deletion is recoverable. The copy is not published if a
promotion has given the URL to another branch.

**Cost.** After such a failure, the operator purges the tenant before importing again.

**Test.** `recovery/import_rollback.rs`, which fails on 5a2e65e.
