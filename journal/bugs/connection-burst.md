# A burst of connections was closed with no message

**Found by** an independent model that tested the clients.

**Symptom.** About 200 of 300 clients of a waking branch got neither a login nor SQLSTATE 53300.

**Cause.** A non-blocking `connect` to the postmaster's Unix socket fails while its backlog is full.

**Fix.** The proxy and the host wait and retry.

**Cost.** None.

**Test.** `relay_answers_a_burst_and_delivers_a_last_result`.
