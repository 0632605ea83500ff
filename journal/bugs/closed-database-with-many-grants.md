# A closed database with thousands of grants failed every promotion

**Found by.** An independent model that tested the recovery tools.

**Symptom.** `cannot read pg_class without having selected a database`, with no change.

**Cause.** The shim loads the database's row into the catalog cache during authentication. The cache expands TOAST values,
and the TOAST table cannot be opened that early.

**Fix.** The shim discards `datacl` anyway. For that one lookup, it gives the cache a descriptor without the column.

**Rejected.** Lowering `natts` in place: PostgreSQL 18 locates a descriptor's columns by that number.

**Cost.** The shim depends on the layout of `CatCTup` and `CatCache`, which `make lint` compares between minor versions.

**Test.** `promotion_limits::promotes_a_branch_whose_closed_database_has_thousands_of_grants`.
