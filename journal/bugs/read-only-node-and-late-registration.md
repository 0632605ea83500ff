# A read-only node kept its work, and a late registration displaced a node

Found by models that read the nodes' code.

**Causes and fixes.** The store check accepted any call; it now needs a read and a write, at one PUT per idle node and partition in 5 s.
A node registered once; for 15 minutes it now replaces a record of its name whose node does not answer.

**Tests.** `page_node_that_can_only_read_the_store_counts_as_down`, `late_registration_does_not_displace_a_running_node`.
