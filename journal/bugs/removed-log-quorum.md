# Two removed log nodes accepted an old writer

Left open by the model that wrote [the first fix](returning-log-disk.md).

**Cause.** Only a repair pass fenced a disk that had returned. `node remove` also trusted one controller's pings.

**Fix.** After a start or a pause of 2 s, a log node reads the cluster record before it answers. If its disk is declared destroyed, it raises
its terms to the catalog's. It also polls every 5 s. `node remove` waits for 12 missed pings, and refuses a node that a compute host reaches.

**Not fixable.** If the two nodes and the compute reach neither the store, a controller nor the third node, they observe the same as in an
outage without a removal, in which commits must continue. No rule can give the two cases different results.
The logs of a branch that the catalog has forgotten are not fenced either; no fix was tried for that.

**Cost.** One GET per log node in 5 s, and up to 1 s at a start during an outage. A removed node that still runs reads every tenant at each poll.

**Tests.** `removed_log_nodes_that_{resume,restart}_are_fenced_without_a_controller`, `log_node_that_only_the_controller_cannot_reach_is_not_removed`.
A [later fix](removed-log-quorum-in-outage.md) covers a return during an outage.
