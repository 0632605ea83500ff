# Removed log nodes missed a fence that the records no longer showed

**Found by** an independent model that tested the core. The model that fixed it found the purge by reading.

**Symptom.** Two log nodes were removed, and a copy replaced their branch. An operator put back an earlier `catalog/cluster`. The nodes resumed,
and acknowledged a commit of the old compute. They also served the log of a tenant that had been purged in their absence.

**Cause.** A node derived its missed fences from two records that can forget them: the cluster's, which listed its disk, and the tenant's.

**Fix.** The fence of a lost log first stores one object for each lost disk. A log node lists its disk's objects together with each read of the
cluster record, applies them before it serves, and deletes them once they are durable. A process that sees the cluster record go back also keeps the
destroyed disks that it knew, so that peers can still tell a removed node in an outage.

**Rejected.** Reading every tenant after each start or pause: by estimate, 30,000 tenants would stop a node's commits for 10 s.
Taking a missing `nodes/NAME` as evidence: a node's own registration erases it.

**Cost.** One LIST in 5 s for each log node, and two PUTs for each fence of a lost log. The objects of a disk that never returns stay, at about 200 bytes each.
An independent model showed that a store whose listings fail now counts as an outage for a node that rejoins. That stays: serving on the cluster record alone is this bug.
A controller of the previous release stores none, so a listed disk still reads every tenant. The simulation runs only that path.

**Tests.** `removed_log_nodes_are_fenced_with_an_earlier_cluster_record`, `removed_log_nodes_fence_the_log_of_a_purged_tenant` and
`earlier_cluster_record_keeps_the_observed_destroyed_disks`.
