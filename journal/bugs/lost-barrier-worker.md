# Eviction stopped when the barrier worker exited

**Found by.** A model that reviewed the release.

**Symptom.** After a SIGTERM, no worker replaced the old one. Written pages could then only be spilled.

**Cause.** The postmaster does not restart a worker that exits with status 0. A worker that was restarted had also
lost the requests that the host was waiting for.

**Fix.** The worker exits with status 1, and the host repeats each request every second. Requests and replies carry
their period.

**Rejected, and wrong guesses.** Repeating a request without its period: the second reply would release the next
period's pages too early. The first test hung in its own last read, because its injected outage also covered
spilled pages.

**Cost.** One more line in the server log at each shutdown.

**Tests.** `barrier_worker::eviction_continues_after_the_barrier_worker_exits` fails on 5a2e65e.
