# The check for former values refused clean branches

**Found by** an independent model, before a release had the check.

**Symptom.** `create-token --from` failed for each database in which an undo had run. On 15, it also failed with `function norm(text) does not exist` if an index's function called another without its schema.

**Cause.** The undo ledger adds a column with a default that no row has. The service session ran `ANALYZE` with `search_path = pg_catalog`.

**Fix.** The check skips the superuser's tables. `ANALYZE` runs with the `search_path` of the database or its owner. A path of all schemas would let one role's function run in place of another's.

**Test.** `token_is_not_refused_for_an_undo_ledger_or_the_settings_of_a_database`.
