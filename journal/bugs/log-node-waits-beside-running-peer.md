# In an outage, a restarted log node stayed silent beside a running member

Found by an independent model that tested [the check for removals](removed-log-quorum-in-outage.md), which had caused it.

**How it showed.** With the object store and one member down, a second member restarted. Commits waited until the outage ended.

**Cause.** Only a peer with a list of destroyed disks could confirm a node. The previous release has none, and neither had a node that rejoined because all its peers answered.
Those peers also included the members of deleted logs, which can have left the cluster long ago.

**Fix.** Both now count as an empty list, so every peer that serves confirms. Two removed members that return still cannot confirm each other.
Only the logs that a node still holds contribute peers.

**Cost.** Such a peer knows of no removal, so during an outage it also confirms a removed node. An old writer then has a quorum if a second removed member returns and the third is unreachable.

**Still open.** If every log node restarts or pauses during an outage while one of their peers is down, they all wait, even for logs that this peer is no member of.
The wait is per node. Ending it on the responses of one log's members would also open the logs of the silent peer, which may hold their only fence.

**Tests.** `log_nodes_that_restart_during_an_outage_accept_commits`, `log_nodes_rejoin_during_an_outage_without_a_member_of_deleted_logs` and `log_node_rejoins_a_member_of_the_earlier_release_during_an_outage`.
