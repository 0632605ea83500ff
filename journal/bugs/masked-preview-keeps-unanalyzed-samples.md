# A masked read-only branch kept its samples

**Found by** an independent model.

**Symptom.** A branch was masked without `ANALYZE` and made read-only. The token was created, and `pg_stats` of its preview had real addresses.

**Cause.** Where it cannot write, the check compared only the transaction IDs of the statistics.

**Fix.** It also requires each most common value and histogram bound of a column to be in a row. A first version parsed the arrays' text, which refused every PostGIS column, whose delimiter is a colon.

**What remains.** A masking that changes only columns without such samples, such as `tsvector` or `json` with an expression index, or only rows whose values no sample of a column has, is not detected.

**Cost.** One scan of each table on these paths, also for the first copy by a token of 0.2.0.

**Test.** `token_is_refused_until_samples_large_objects_and_views_are_masked`.
