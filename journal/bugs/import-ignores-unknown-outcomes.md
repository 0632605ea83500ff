# A failed import left its tenant, or its published copy

**Found by** an independent model that tested the core under faults.

| Symptom | Cause | Fix |
|---|---|---|
| The object store delayed the tenant's creation. The import failed, and its repetition got `already_exists` | `unavailable` counted as no tenant | The request is repeated with its idempotency key. After five attempts, the message says that the tenant may appear |
| The reply to the last `COMMIT` was lost. The import failed, although `app` was the copy | A lost connection counted as a rollback | The import ends its sessions, and reads which database has the name |

**Failed attempt.** Repeating the request was not enough. Each attempt spent its time on another write, and never read the record.
A creation now reads it once more after its deadline.

**Cost.** During an outage, the import fails up to a minute later. A write that is delayed for longer still leaves an empty tenant.

**Tests.** `import_faults::import_uses_the_tenant_that_a_late_write_has_created`, `import_succeeds_if_the_reply_to_its_last_commit_is_lost`.
