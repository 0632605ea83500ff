# One slow client ended every session of a replica

**Found by** an independent model.

**Symptom.** A client stopped reading wide rows while the writer altered or vacuumed the table. All sessions waited 5 s and were terminated.

**Cause.** A backend that waits to send obeys only termination, and a recovery conflict only cancels.

**Fix.** A backend with a conflict whose socket stays full for 50 ms fails the `send`, which ends its session. Terminating every conflicting backend was rejected, because the others get `40001` and keep their sessions. The first version used one `poll` of 50 ms, and failed 2 of 3 runs of its test: redo repeats its signal every 5 ms, so the `poll` rarely timed out. The second raised `SIGTERM`, and failed 2 of 6: PostgreSQL holds off interrupts while it sends an error, and still has its locks then.

**Cost.** That client gets a closed connection instead of an error, which it could not have read.

**Test.** `a_client_that_stops_reading_loses_only_its_own_session`.
