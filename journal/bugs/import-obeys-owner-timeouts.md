# A timeout of `owner` left a materialized view unpopulated

**Found by** an independent model, in a list of known bugs without a script.

**Cause.** `pg_restore` turns timeouts off, and the import's own sessions did not. A cancelled `REFRESH` counted as a failing query.

**Fix.** The target's URL turns every timeout off, for all programs and steps. A `SET` before the refresh was rejected, because `ANALYZE` and the final transaction had the same fault. It has no cost.

**Test.** `import_cut_over::timeout_of_the_owner_role_leaves_no_view_unpopulated`.
