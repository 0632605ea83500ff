# The isolation suite's test depended on the speed of ingest

**Found by** a run of CI on a loaded machine.

**Symptom.** PostgreSQL's isolation suite passed, but the test then counted 4 patched pages, and it requires 100. Other runs counted over 24,000.

**Cause.** A page is patched only if the page service ingests it while its transaction is still open. Sampling the counter twice a second showed
that 39,245 of 39,252 patches came from one transaction of 3 s, the setup of `multiple-row-versions`. The failed run had fetched 9,364 pages, against 46,909,
which fits a commit of that transaction before its ingest. The lag itself was not observed.

**First fix.** That transaction scanned its table until 100 pages were patched. This edited a stock test and its expected output, so the
claim that the suite passes unchanged was false.

**Fix.** The suite runs unedited, and asserts only its evictions and fetches. `a_large_transaction_builds_an_index_from_patched_pages` waits for 100
patches in a transaction of its own, and checks its command IDs, rows and index. The regression suite still asserts 100 patches.
