# A diff script matched `regclass` keys by their old names

**Found by** an independent model that tested the recovery tools.

**Symptom.** After two referenced tables exchanged names, a restored column's values went to each other's rows. After one rename,
the row stayed NULL. A table with `regproc` and `regprocedure` values failed with a syntax error.

**Cause.** The earlier fix replaced names only after the rows were matched, and used one name per OID for all types.

**Fix.** The query on the old branch now returns the new names, from one map per type, so checksums, sorting and matching all use them.
The distinct values are no longer held in memory. A column that has become `text` keeps the old names.

**Tests.** `exactness::a_script_matches_keys_that_refer_to_renamed_objects` and `a_script_writes_a_renamed_object_in_the_syntax_of_each_type` in `pg-diff`.
