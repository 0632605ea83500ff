# A new branch's `created_at` had a lagging zone's error

**Found by** an independent model that checked a record of clients' requests under clock faults.

**Cause.** With one log node down, the lagging controller and its zone's log node were the median.

**Fix.** While the log nodes' clocks disagree, the object store's clock decides `created_at`, as it already bounds a deletion's time. A node's clock that agrees with it gives the finer resolution.

**Rejected.** Refusing the branch would stop restores to an absolute time, which are exact without that clock. Correcting the request's whole clock would let one clock decide which instants are past.

**Cost.** If the store's clock is ahead during such a dispute, `created_at` is too late, which [no restore depends on](future-creation-time.md).

**Test.** `creation_time_follows_the_store_while_the_log_nodes_disagree`.
