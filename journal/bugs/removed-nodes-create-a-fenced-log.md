# Removed log nodes created a log that was fenced without them

**Found by** the simulation, in seeds 112,369 and 112,441.

**Symptom.** A new branch's log was placed on two nodes that were removed before they had stored it. The controller
fenced it as a lost log. Both nodes returned, and a writer of the first generation won their votes.

**Cause.** Any writer's request creates a log, but three sites assumed that a node misses only the fences of logs that it holds.

| Site | Fix |
|---|---|
| A returning node applied the catalog's fences only to its stored logs | It stores a vote for each log that names it as a member and is past its first generation. The node and the simulation both run `build_missed_fence` |
| A node without any log served before it had read the cluster record, and never read the tenants | That exception is removed |
| In an outage, a log that the node lacked had no members to wait for | The request's members count, and are asked |

The model that fixed it also found that a fence was skipped, and counted as applied, if the journal had no allocated space.
The node now allocates it, or does not serve.

The cluster test first passed without the fix, because its lookup of the branch started the compute, which created the log. It then showed
that a deletion within a second of `node remove` failed, because the controller still listed the node. The removal now lists the nodes again.

**Cost.** After a restart in an outage of the object store, a node creates a log only under the condition on which it rejoins one.
Unless a peer has confirmed the node before, the first request is dropped, and its writer repeats it after 5 s.

**Tests.** `passes_the_seeds_with_a_new_log_on_removed_nodes`, `removed_log_nodes_fence_a_log_that_they_never_held` on a cluster,
and two in `log-node/tests/service/removal.rs`.
