# Many revocations of tokens blocked a start from a cached route

**Found by** an independent model that tested [tokens in an outage](tenant-token-in-outage.md).

**Symptom.** After 64 revocations during its suspension, a compute does not start while all controllers are down. After 16 it does.

**Cause.** Each revocation increments the log configuration's generation, and every 16 carry into the credentials version. The host takes that for a rotation.

**Fix.** Each revocation sends the branch's host its spec. The host stores the verifier with that catalog version, as after a
rotation. The calls run 16 at a time, within the second that a revocation waits anyway.

**Failed attempt.** Sending them all in the background. An independent model showed that 6,000 branches then filled the host's blocking threads, so that
its disk check stalled and it was marked down.

**Still open.** A host that misses at least 16 consecutive revocations, because it is down or the tenant has more branches than it stores in that second. That needs a second counter in the log's configuration, which the journal
and the catalog store in a format that the previous release must read during an upgrade. Encoding it as an entry of `initial_incarnations` was rejected
without a trial: a mistake there would admit a rotated password, and this case only waits for a controller.

**Cost.** One call and one file write on the host, for each live branch and revocation.

**Tests.** `many_revocations_do_not_block_a_start_from_a_cached_route`, an expected failure beside it, and `revocation_occupies_few_threads_of_a_host`.
