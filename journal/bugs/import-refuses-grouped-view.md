# An import refused a materialized view that groups by a primary key

**Found by** an independent model that tested the fixes of the import. No release had the bug.

**How it showed.** `SELECT id, name ... GROUP BY id` in a materialized view failed the import with "the archive lacks a
listed entry of type MATERIALIZED VIEW".

**Cause.** Such a view depends on the constraint, so `pg_dump` moves it to the section after the rows. The code that
removes a reserved column option searched only for entries of the section before them.

**Fix.** It accepts both sections, at no cost.

**Test.** `imports_a_materialized_view_that_depends_on_a_primary_key`.
