# A tenant's token failed during an outage of the object store

**Found by** an independent model that tested the clients.

**Symptom.** `branch show`, `psql` and `compute restart` failed after 8 s with a tenant's token, and worked with the operator's.

**Cause.** Authentication needed a record at most 1 s old, because a controller that is cut off must not accept a revoked token.

**Wrong guess.** [An earlier entry](revoked-token.md) considered only the store and the other controllers as evidence.

**Fix.** A revocation marks the log of every live branch with its next configuration generation, and completes the pending fences. After 1 s without the catalog, a controller asks
the quorum of a branch in its cached record. A later mark or writer generation refuses the record, so a tenant's deletion does too.
The previous release leaves no mark, so the record must have been read while every controller reported that it does.

**Two regressions**, which another independent model found. The first mark was that of a rotation, so a host that had missed the revocation later refused a
takeover or a cached route. And a controller that was cut off accepted a token that a peer had revoked after its rollback to the previous release.
It now refuses while a controller is silent. That check can go once no supported release lacks the mark.

**Rejected.** Asking only the controllers: one that has restarted knows nothing.

**Cost.** A revocation calls the log nodes of each branch. Without a quorum it takes effect, but fails as `unavailable`. In an outage, a request with a token waits 1 s longer.

**Tests.** In `service/access_limits.rs`: `tenant_token_reads_a_url_during_an_outage`, and three tests of revocations. Simulation seeds from 90,000.
