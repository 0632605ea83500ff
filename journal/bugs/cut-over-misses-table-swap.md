# A cut-over missed an exchange of two tables' names

**Found by** an independent model. A job exchanged a table and its staging table after their comparison. The cut-over succeeded, and the tenant had the old rows under the name.

**Cause.** The dump was equal, and the stream identifies a table by its OID.

**Fix.** Each table's OID must have its original name, before the comparison and after the last change. Checking the stream's relation messages was rejected, because a table without a later write sends none.

**Cost.** One query of `pg_class` for each check.

**Test.** `import_cut_over::refuses_exchanged_tables_and_changes_of_what_is_copied_once`.
