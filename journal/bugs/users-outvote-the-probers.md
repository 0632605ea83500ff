# A partition of one zone marked healthy hosts of the others as down

**Found by** an independent model, by reading, and shown with 18 compute hosts. One zone's hosts and storage nodes lost the other zones, and
the controllers reached every node.

**Symptom.** Beside that zone, the six hosts of the other zones that probe its page node were down for the whole partition. They took no
failover, and a new connection would have moved their computes. With one user of that page node instead of six, none was down.

**Cause.** Every host that pinged a node voted on it. A tenant's computes are in its page node's zone, so six users outvoted the six probers
that had lost it. A host that lacks a page node which most hosts reach counts as cut off.

**Fix.** Only the ring of probers votes. A user outside the ring still reports its own broken links. A host that its own listing lacks yet
now joins the ring too, because a small cluster would otherwise have no voter for its first seconds.

**Tests.** `host_outside_the_ring_of_a_node_has_no_vote_on_it` and `host_has_targets_before_it_is_listed`.
