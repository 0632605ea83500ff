# Removed log nodes served although a peer could have told them

Left open by the models that wrote [the](removed-log-quorum-in-outage.md) [previous](log-node-waits-beside-running-peer.md) fixes.

| How it showed | Cause | Fix |
|---|---|---|
| Two removed members returned in an outage, in which the third had restarted. They formed a quorum for the old writer | The list of destroyed disks was only in memory, and up to 5 s old | A controller sends it at the removal, and each log node keeps it on its disk. The newest version decides |
| A removed node that kept running without the object store served, although it reached the third member | It asked its peers only after a start or a pause | It asks whenever a read of the catalog is overdue, and stops serving once it is listed |
| All log nodes paused in an outage, and one node was down. Logs without that node waited too | The wait was per node | A log opens once its own members have answered |

The decision is now `RemovalCheck` in `log-protocol`.

**Still open.** Both nodes keep running, and reach neither the store nor a node that knows of the removal. A peer of the previous release never knows.
Let A and B be cut off with the compute. In one history the store and C have failed, and commits must continue. In the other, an operator has removed A and B.
They receive the same messages in both. The operator's side in turn cannot tell them from destroyed machines, whose branch must be recoverable.

**Rejected.** A lease from the store, which a removal would wait out, closes that case. It also stops every commit once an outage with one log node down outlasts the lease.

**Cost.** During an outage, each log node calls its peers four times a second. A listed disk that has returned serves only while it can read the catalog, until a repair pass removes the entry.

**Tests.** In `failover/lost_disks.rs`: `removed_log_nodes_are_not_confirmed_by_a_member_that_restarts_in_an_outage`, `running_log_node_without_the_catalog_learns_of_its_removal_from_a_peer`
and `log_whose_members_all_resume_in_an_outage_does_not_wait_for_another_node`.
`running_members_that_reach_only_each_other_stop_after_their_removal`, in `log-protocol`, is expected to fail.
