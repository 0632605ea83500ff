# A restore to just before `DROP DATABASE` was unreadable

**Found by.** An independent model that tested the page service.

**Symptom.** Queries of the restored database failed with "could not access status of transaction".

**Cause.** Ingest defers the invalid mark to the drop's commit. A VACUUM in between ignores the database when it
truncates `pg_xact`, and ingest applied that at once.

**Fix.** While a mark is pending, ingest skips truncations of `pg_xact` and `pg_multixact`. It also ignores the
oldest IDs in checkpoints, because the boot state lists segments from them.

**Cost.** The skipped segments may stay stored. Layers that an earlier release built keep the truncation, so such a
restore needs an instant a few seconds earlier.

**Tests.** `deferred_effects::keeps_the_transaction_status_of_a_database_until_its_drop_commits`.
