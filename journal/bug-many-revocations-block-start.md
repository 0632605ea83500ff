# Many revocations of tokens block a start from a cached route (open)

**Found by** an independent model that tested [tokens in an outage](bug-tenant-token-in-outage.md).

**Symptom.** After 64 revocations during its suspension, a compute does not start while all controllers are down. After 16 it does.

**Cause.** Each revocation increments the log configuration's generation, and every 16 carry into the credentials version. The host takes that for a rotation.

**No fix was tried.** Notifying the host would help only while it is up. A complete fix needs a separate mark in the log's format.

**Test.** `many_revocations_do_not_block_a_start_from_a_cached_route`, expected to fail.
