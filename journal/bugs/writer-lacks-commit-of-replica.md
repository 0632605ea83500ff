# The writer lacked a commit that a replica had shown

**Found by** an independent model.

**Symptom.** While the log nodes' replies to the writer were dropped, a replica showed a commit, and the next read on the writer lacked it.

**Cause.** A replica replayed whatever a quorum held. The writer shows a commit only once it has the quorum's replies and the backend has run.

**Fix.** The writer's host knows the position below which every commit is visible. A replica replays only up to a position that a writer has confirmed, or once no writer can answer. [The design](../../docs/internals/replicas.md#the-writer-shows-each-commit-first) does not depend on `--read-verification`.

| Rejected, and not built | Why |
|---|---|
| Each request on the writer waits for the commits in flight | It adds up to a commit latency to every statement, also without replicas |
| The same only for commits older than 100 ms, and the replica waits that long for a silent writer | Wrong if the writer is frozen with its clock, and stalled log disks would stop the writer's reads |
| The term verification detects it | The snapshot is taken before the verification ends |
| The writer announces only visible commits | Controllers and page nodes decide the log's head too |

**Cost.** New log reaches a replica one round trip later. A replica that cannot reach the writer's host shows no new log, and so answers no read that needs it, until the link heals or another writer starts. It can wake a suspended writer whose host is lost or was replaced. The writer pays three stores for each commit. A writer on 0.2.0 gives no such promise.

**Tests.** `the_writer_has_each_commit_that_a_replica_has_shown`, `a_replica_passes_the_last_commit_of_a_lost_writer`. The fault test requires on the writer what a replica has shown.
