# A cancel request in a short loss of the log quorum had no effect before the plan ran

**Found by** an independent model that tested the clients.

**Symptom.** A cancelled `DELETE` committed if the driver prepared it in its own round trip. A cancelled statement went on waiting for a table lock.

**Cause.** A request that arrives while input is held is deferred, because PostgreSQL would discard it. It was delivered only before a plan or a utility command, and the reply to Parse cleared it.

**Fix.** It is also delivered after parse analysis, and at the start of a lock wait.

**Rejected.** Delivering it at any sleep: PostgreSQL would discard it while it reads the rest of a long message.

**Test.** `cancel_request_in_a_short_stall_reaches_its_statement`.
