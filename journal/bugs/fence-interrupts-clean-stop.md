# A deletion or promotion emptied unlogged tables

**Found by** independent models that tested the clients, the operator's tools and three zones, and one that reviewed the design.

**Symptom.** After `branch delete`, `tenant delete` or `branch promote`, the kept branch had empty unlogged tables.
It took reconnecting clients and two controllers, a maintenance job, or a log stall of 3 s.

**Cause.** The clean stop was a separate, optional step before some fences, and three things overlapped it:
another controller started the old generation again from its cached record; other callers fenced with no stop;
and the host killed a suspending compute when a spec refresh said that the branch was deleted.

**Fix.** `fence_if_needed` is the only way to a fence, and first sends `RevokeCompute`. The host then refuses starts
below that generation, and suspends only a compute below it, so the request is harmless after a failover. A host that learns by
itself that its compute is revoked suspends it if it has unlogged relations.

A new field in `StopCompute` was the first idea. An earlier host would ignore it and stop the new writer after each
failover, so it is a new method. The first version also revoked the computes of a purged tenant, which has nothing to keep;
`route_to_a_deleted_tenant_does_not_deny_its_successor` failed on that.
Failing the fence until the shutdown ends was rejected: a hung shutdown of a replaced branch would keep production closed.

An independent model that tested this fix found two regressions. A writer that was cut off from the log and replaced on another
host tried a clean stop, and kept its sessions waiting; it is killed again. And a route lookup waited for the replaced branch's upload; it now waits only for the shutdown.

It also found that a deleted tenant's compute stayed in its shutdown while its host was cut off from the log. The controller now kills it after the fence.

**Cost.** One more call for each fence, and a wait of up to 90 s for a live host's shutdown.

**Test.** `deletions_keep_unlogged_tables_whatever_overlaps_their_shutdown`, and the others in `failover/clean_stops.rs`.
