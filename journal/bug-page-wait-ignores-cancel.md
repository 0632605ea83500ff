# Common waits for a page ignored cancellation

**Found by.** Two independent models, which tested the PostgreSQL side and the page service.

**Symptom.** With the page node paused, a uniqueness check and a read of `pg_xact` ignored `statement_timeout`,
cancel and terminate.

**Cause.** No wait under a lightweight lock, and none for an SLRU, could be cancelled.

**Fix.** Two such waits can be, while a query runs outside a critical section: for the table that it changes, and
for `pg_xact`. Both precede any change of a page.

**Rejected, and wrong guesses.** Cancelling every read outside a critical section. A B-tree split reads its right
sibling after it has filled the new page, and an error would leave that page in a shared buffer. So those waits,
and waits for multixacts, stay uninterruptible.

**Cost.** None.

**Tests.** `cancellations::uniqueness_check_and_status_lookup_can_be_cancelled` fails on 5a2e65e.
`page_split_can_be_cancelled` is an expected failure.
