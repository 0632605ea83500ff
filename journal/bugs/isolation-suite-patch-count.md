# The isolation suite's test depended on the speed of ingest

**Found by** a run of CI on a loaded machine.

**Symptom.** PostgreSQL's isolation suite passed, but the test then counted 4 patched pages, and it requires 100. Other runs counted over 24,000.

**Cause.** A page is patched only if the page service ingests it while its transaction is still open. Sampling the counter twice a second showed
that 39,245 of 39,252 patches came from one transaction of 3 s, the setup of `multiple-row-versions`. The failed run had fetched 9,364 pages, against 46,909,
which fits a commit of that transaction before its ingest. The lag itself was not observed.

**Fix.** The test was wrong. That transaction now scans its table until 100 pages are patched, and then builds its index as before. The limits are unchanged.

**Rejected.** A separate transaction beside the suite. It would reach the count without a patched page in any of the suite's results.

**Test.** `isolation_suite_passes_under_continuous_eviction`.
