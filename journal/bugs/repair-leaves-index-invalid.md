# The repair of an upgraded branch left an index invalid

**Found by** an independent model that checked [the repair](upgrade-keeps-changed-indexes.md).

**Symptom.** An index's function called `unaccent` without a schema. After the repair, `ON CONFLICT` failed with `42P10`.

**Cause.** `REINDEX` of version 18 replaces the session's `search_path` by one without the tenant's schemas.

**Fix.** If the concurrent rebuild fails, one transaction gives the index's functions the database's `search_path`, runs a plain `REINDEX`, and removes the setting.

**Rejected.** Keeping the setting, or committing it around a concurrent rebuild: it changes the tenant's functions for other callers, and a crash or a copy would keep it.

**Cost.** That table is locked during the second rebuild, also if it fails for another reason.

**Test.** `repair_keeps_a_unique_index_whose_function_omits_a_schema`, which was an expected failure.
