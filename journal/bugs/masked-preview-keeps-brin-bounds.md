# A masked preview revealed former bounds through a BRIN index

**Found by** an independent model.

**Symptom.** With all salaries set to 0, `EXPLAIN ANALYZE` counted pages for `salary >= 77009` and none for `>= 77010`, which is the former maximum.

**Cause.** A summary only widens, and `VACUUM` computes only the missing ones.

**Fix.** The token's creation deletes all summaries before its `VACUUM`. `REINDEX` would block the source's writers.

Where the token's creation cannot write, [it refuses](masked-preview-keeps-dead-index-entries.md).

**Cost.** The `VACUUM` reads each table with such an index. Until then, the index excludes no page.

**Test.** `brin_index_hides_its_former_bounds`.
