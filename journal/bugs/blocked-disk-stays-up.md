# A compute host or page node with a blocked disk stayed up

**Found by** an independent model that tested the core, with `fsfreeze` on one node's disk.

**Symptom.** For the 130 s of the fault, the host's branches admitted no client, and the page node's tenants neither started nor restored.

**Cause.** Only log nodes reported a stall. A host awaited its disk check without a timeout, and a page node had none.

**Fix.** Both report for how long their check has been blocked. After 20 s the node is down, if the disk of another node of its role has worked for 10 checks.
Such a host also delays admissions, so that proxies ask a controller.

**Failed attempt.** Only marking the host down. A failover needs a lookup, and the host still admitted every client of a cached route.
Another independent model showed that a check which waited for a free thread counted as blocked. It is now timed from its start.

**Rejected.** The log nodes' flag marks a node down whatever its peers report, so a stall of shared storage would stop every compute.
An `fsync` in the check would detect a dead device earlier, but also takes long under a bulk load.

**Cost.** One temporary file a second on each page node, and two optional fields in the reply to a ping. Such a host cannot stop cleanly, so its running branches lose their unlogged tables.

**Tests.** `work_moves_off_a_page_node_and_a_compute_host_whose_disks_block` and `marks_a_node_with_a_blocked_disk_only_if_that_of_a_peer_works`.
