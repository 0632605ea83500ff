# A cut-over populated a withheld view, and failed at a failing one

**Found by** an independent model. A materialized view that the import's access test had withheld got 100 rows instead of 10. One that the import had left unpopulated for its failing query failed every cut-over.

**Cause.** The cut-over refreshed every view that the source had populated.

**Fix.** The import records the views that passed the test. One that is unpopulated in the tenant is refreshed only if it is among them, and is listed otherwise, or if its query fails.
Refreshing only the tenant's populated views was rejected, because the source can populate one during the import.

**Cost.** An import that 0.2.0 has begun has no such record, so its late views are listed instead.

**Test.** `import_cut_over::populates_no_view_that_fails_the_access_test_or_its_query`.
