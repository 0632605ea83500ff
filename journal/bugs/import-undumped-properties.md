# An import succeeded although the tenant behaved differently

**Found by** an independent model that tested the import. Its scripts were lost, so the tests repeat its descriptions.

**Cause.** The import trusted the dump, which contains none of these properties.

| How it showed | Fix |
|---|---|
| With a schema named after the application's role, `owner` read the table of that name in `public` | `owner` gets a `search_path` with `"$user"` resolved. Roles with different schemas are refused, and so are functions that resolve it as another role |
| An altered built-in text search configuration or dictionary had its default definition, and a user's function in `pg_catalog` was missing | Refused. The rows that are newer than `initdb` are compared with the tenant's |
| A stored generated column had other values, because its function had been replaced | Refused. Each column's checksum in the dump's snapshot is compared with the copy's, before the copy is published |
| A role with `BYPASSRLS` saw fewer rows | Refused |

**Rejected.**

- Resolving `"$user"` in the database's setting gives the schema to every role.
- Comparing all system objects would report the differences between major versions.
- Recomputing a generated column in the source misses another encoding or collation, and runs users' functions as the role in `--from`.
  A checksum of the values alone misses rows that exchange their values, so it includes the key.
- A policy `USING (true)` in place of `BYPASSRLS` also applies to the role's members, and leaves restrictive policies in force.

**Cost.** Both servers scan a table once more for each stored generated column, and the source needs a second connection. The checksum
uses text, so it also differs if a conversion to UTF-8 only reorders the keys of a `jsonb` value. `--skip-unsupported` accepts
and lists each difference, except for the ambiguous `search_path`.

**Tests.** In `import_values`: `user_in_the_search_path_keeps_its_schema`, `refuses_created_and_altered_system_objects`,
`refuses_generated_columns_whose_values_would_change` and `compares_generated_columns_in_the_snapshot_of_the_dump`.
In `import_access`: `refuses_a_role_that_bypasses_row_security`.
