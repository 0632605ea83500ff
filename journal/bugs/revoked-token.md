# A revoked token obtained a later password, and refusals left no trace

**Found by** independent models that tested the clients and the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A request whose audit write took 7 s returned the rotated password, or the URL of the name's next tenant | The token was checked only on arrival | It is checked inside each catalog write, and again before any response, against a record at least as new as the handler's |
| A repeated token creation made a valid token after a revocation | It was not recorded as a request | It is, and the repetition is refused |
| Unknown tokens without a dot had no rate limit | The refusal preceded the limiter | The limiter comes first |
| A branch token's forbidden call had no audit record | The scope was checked before the record began | It is checked after |
| A restart during an outage had no audit record | Its upload was tried twice | It is retried until it succeeds. A controller that stops first still loses it |

**Cost.** A restart or suspension waits up to 1 s for its audit record.

**Not fixed.** A tenant's token fails during an outage of the object store. Accepting the cached record would let a
controller that is cut off honour a token that another has revoked, and it cannot tell that case from an outage.
Waiting for every controller would let one failed controller block all revocations.

**Tests.** `service/revoked_tokens.rs`, `service/access_limits.rs`.
