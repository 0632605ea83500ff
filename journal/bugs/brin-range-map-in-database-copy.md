# A copied database lost its BRIN range maps

**Found by.** Two independent models, which tested the PostgreSQL side and the page service.

**Symptom.** After `CREATE DATABASE ... TEMPLATE` and a suspension, a BRIN index had no summaries, and later found
39 of 500 rows.

**Cause.** The copy logs each page without the range between `pd_lower` and `pd_upper`, where a range map has all
its entries.

**Fix.** The preload library logs range maps in full at the end of the command, as it did visibility maps. They
also stay pinned until that transaction ends. Otherwise eviction could replace one with its empty logged version
before it is logged again.

**Rejected, and wrong guesses.** A first test compared whole pages of every access method, and failed for heap,
B-tree, hash, GIN, GiST and SP-GiST: their unused range holds removed items. With that range masked for those six,
all pages are equal. Bloom, HNSW, IVFFlat, BRIN and sequences need no mask.

**Cost.** One more read for each copied relation. BRIN indexes in databases that an earlier release copied need
`REINDEX`.

**Tests.** `database_copies::each_strategy_logs_every_page_and_the_brin_range_maps` and
`access_methods::copied_pages_are_identical_after_a_move_and_in_a_branch`. Both fail on 5a2e65e.
