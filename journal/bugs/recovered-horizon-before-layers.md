# After a recovery, the earliest restorable instant was refused

**Found by** the fault test, which an independent model ran.

**How it showed.** `lose-region` failed in 2 of 48 runs: a restore was refused with the requested time as `nearest_reachable`. In the same state, `reingest` failed.

**Cause.** The backup writes manifests before the record whose horizon they reach, and the primary's cleanup has already applied that horizon to them. In between, the record promises pages that the manifests refuse. A split lengthens that interval.

**Fix.** The recovery reads the commit at the manifests' horizon from the log, and raises the record's horizon to it. A branch whose pin those manifests have released is dropped.

**Rejected.** The opposite order: a record needs manifests that reach its horizon. Storing the time in the inventory: earlier backups have none.

**Still open.** If one shard's layers end before another's horizon, only the horizon's time rises, and `reingest` is refused until the next cleanup.

**Cost.** Up to two more log objects are read for such a branch.

**Test.** `earliest_instant_is_restorable_if_the_manifests_are_newer_than_the_record`.
