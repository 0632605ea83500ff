# The repair left an index invalid whose SQL function calls another

**Found by** an independent model that checked [the rebuild with the database's `search_path`](repair-leaves-index-invalid.md).

**Symptom.** An index called an SQL function, whose PL/pgSQL callee named `unaccent` without a schema. Both rebuilds failed with `42883`.

**Cause.** The failed concurrent rebuild had cached the index's expression with the SQL function inlined. The second rebuild used the same session, and so never called the function that had the setting.

**Fix.** Each step of the rebuild has a session of its own.

**Test.** The index `inlined` in `repair_keeps_a_unique_index_whose_function_omits_a_schema`.
