# A node without the object store, or without a usable disk, kept its work

Found by independent models that tested the log, the page service, the operator's tools and three zones.

**Symptoms.** One controller without the store stopped all log repair. A page node without it, or a compute host with a full or
read-only disk, kept its branches closed although a healthy peer was up.

**Cause.** A node that answered pings counted as able to work.

**Fix.** Controllers and page nodes check the store every 5 s. Three failures in a row are a fault only while a peer has three successes, so
neither the start nor the end of a general outage marks a node down. Any successful request counts, so queueing under load does not either.

A compute host checks its disk every second. It is not marked down, because that would fence its running computes without a clean stop. It is
treated like a host that is stopping: it gets no new branch, and releases a suspended one whose saved state is uploaded.

**Not covered.** A node that can read the store but not write it, and a controller that is cut off only from the log nodes.

**Cost.** One GET per idle page node every 5 s, and three optional fields in the reply to a ping.

**Tests.** `crates/bunting/tests/failover/self_checks.rs`, and `marks_a_node_without_the_store_only_if_a_peer_has_it`.
