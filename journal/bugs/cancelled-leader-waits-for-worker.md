# A cancelled parallel query kept waiting for its worker

**Found by** an expected-failure test of [cancellations](page-wait-ignores-cancel.md).

**Symptom.** With the page node paused, a worker waited for a buffer that another session's page split had locked. The leader reported the cancellation, and never became ready.

**Cause.** The leader's abort waits for its workers' exit with interrupts held, and a worker has no client whose session it could end.

**Fix.** If that wait lasts 5 s after a cancellation, the leader disconnects its client, as any other wait that cannot fail does. Other errors do not start that timeout.

**Cost.** The client must reconnect, also if a worker was merely slow to exit. The locks remain until the page arrives.

**Test.** `wait_of_a_parallel_worker_for_a_page_split_can_be_cancelled`, which was that expected failure.
