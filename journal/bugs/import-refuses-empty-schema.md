# An import refused a source with an empty personal schema

**Found by** an independent model that tested the recovery tools.

**Symptom.** After `CREATE SCHEMA AUTHORIZATION alice`, the import reported an ambiguous `"$user"`. Separately, the refusal of
a generated `tsvector` column from 15 into 18 advised an `UPDATE`, which cannot help against another stemmer.

**Cause.** The schema itself counted as an object of its role.

**Fix.** It counts only if it contains an object. The message names the remedy for each cause.

**Not changed.** A role's schema with only functions, as for PgBouncer's `auth_query`, is still refused until the URL names a
`search_path`. The catalogs do not distinguish it from an application that only calls functions.

**Test.** `import_values::user_in_the_search_path_keeps_its_schema`.
