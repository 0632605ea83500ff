# A repeated request created a purged branch again

**Found by** a model that read the catalog's code. A test then reproduced it.

**Cause.** Only the branch's own record held the `Idempotency-Key` of its creation, and the purge removes that record.

**Fix.** A creation also enters the tenant's list of recent requests, and a repetition whose branch is gone is refused as
`not_found`. Adding the entry at the purge was rejected: a purge of many branches would evict the latest requests.

**Cost.** One entry per creation, within the list's limit of 2,000.

**Open.** Once the branch is purged and its entry evicted, a repetition creates it again.

**Tests.** `repetition_does_not_create_a_purged_branch_again`, and the expected failure of that name with `_after_2000_calls`.
