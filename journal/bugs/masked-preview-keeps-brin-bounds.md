# A masked preview revealed former bounds through a BRIN index

**Found by** an independent model.

**Symptom.** With all salaries set to 0, `EXPLAIN ANALYZE` counted pages for `salary >= 77009` and none for `>= 77010`, which is the former maximum.

**Cause.** A summary only widens, and `VACUUM` computes only the missing ones.

**Fix.** The token's creation deletes all summaries before its `VACUUM`. `REINDEX` would block the source's writers.

**What remains.** With `--after` or on a read-only branch, summaries and dead index entries stay, and no catalog shows them: see the expected failure `token_with_a_start_hides_dead_index_entries`.

**Cost.** The `VACUUM` reads each table with such an index. Until then, the index excludes no page.

**Test.** `brin_index_hides_its_former_bounds`.
