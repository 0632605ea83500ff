# Many revocations of tokens blocked a start from a cached route

**Found by** an independent model that tested [tokens in an outage](bug-tenant-token-in-outage.md).

**Symptom.** After 64 revocations during its suspension, a compute does not start while all controllers are down. After 16 it does.

**Cause.** Each revocation increments the log configuration's generation, and every 16 carry into the credentials version. The host takes that for a rotation.

**Fix.** Each revocation sends the branch's host its spec in the background. The host stores the verifier with that catalog version, as after a
rotation. A host that is down delays nothing.

**Still open.** A host that misses at least 16 consecutive revocations. That needs a second counter in the log's configuration, which the journal
and the catalog store in a format that the previous release must read during an upgrade. Encoding it as an entry of `initial_incarnations` was rejected
without a trial: a mistake there would admit a rotated password, and this case only waits for a controller.

**Cost.** One call and one file write on the host, for each live branch and revocation.

**Tests.** `many_revocations_do_not_block_a_start_from_a_cached_route`, and an expected failure beside it.
