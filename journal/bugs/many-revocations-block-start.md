# Many revocations of tokens blocked a start from a cached route

**Found by** an independent model that tested [tokens in an outage](tenant-token-in-outage.md).

**Symptom.** After 64 revocations during its suspension, a compute does not start while all controllers are down. After 16 it does.

**Cause.** Each revocation increments the log configuration's generation, and every 16 carry into the credentials version. The host takes that for a rotation.

**First fix, since removed.** Each revocation sent the branch's host its spec, 16 calls at a time. Sending them all in the background
had filled the host's blocking threads at 6,000 branches. A host that was down still missed them.

**Fix.** The credentials version is a field of the configuration, from [format version 3](../cluster-format-version.md) on. A configuration
without it keeps the packed meaning, and its next change stores that value in the field. The journal appends the value to a state
entry, so no existing entry changes.

**Limit.** Until the version rises, 16 revocations still make a suspended compute wait for a controller.

**Tests.** `many_revocations_do_not_block_a_start_from_a_cached_route`, and the same for a host that is down.
