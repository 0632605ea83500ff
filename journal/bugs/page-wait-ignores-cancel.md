# Common waits for a page ignored cancellation

**Found by.** Two independent models, which tested the PostgreSQL side and the page service.

**Symptom.** With the page node paused, a uniqueness check and a read of `pg_xact` ignored `statement_timeout`,
cancel and terminate.

**Cause.** No wait under a lightweight lock, and none for an SLRU, could be cancelled.

**Fix.** Two such waits can be, while a query runs outside a critical section: for the table that it changes, and
for `pg_xact`. Both precede any change of a page.

**Rejected, and wrong guesses.** Cancelling every read outside a critical section. A B-tree split reads its right
sibling after it has filled the new page, and an error would leave that page in a shared buffer. So those waits
cannot fail.

**Second fix.** A read of `pg_multixact` can fail like one of `pg_xact`. In every other wait, the backend disconnects a cancelled client
after 5 s with SQLSTATE `57014`, goes on waiting, and exits before it can commit. That includes waits for the first backend's lightweight locks,
and for space in the WAL ring. The first version restarted the 5 s at each signal, because PostgreSQL repeats `sem_wait` after `EINTR`.

**Cost.** Such a client must reconnect, and its locks remain until the page arrives. Each sleep on a lightweight lock arms a timer.

**Tests.** `cancellations::uniqueness_check_and_status_lookup_can_be_cancelled` fails on 5a2e65e.
`page_split_can_be_cancelled` and `multixact_lookup_can_be_cancelled` fail without the second fix. No test fills the WAL ring.
