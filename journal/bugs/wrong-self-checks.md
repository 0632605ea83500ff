# The nodes' checks of their store and disk gave wrong diagnoses

**Found by** an independent model that tested those checks. The first three cases came with them.

| Symptom | Cause | Fix |
|---|---|---|
| At a store latency of 4.3 s, an idle page node was down beside a busy one | Its check ended after 4 s, while the other node's slower calls counted | The check's request runs for up to 30 s, and counts for a later check |
| In an outage for all nodes, one was down once its peer resumed from a pause | The peer reported its successes from before the pause | A round that takes over 11 s resets both counts |
| A purge left a tenant's files on a compute host with a full disk | A host that starts no computes was skipped | Every host that is not down is called. A failure of such a host does not stop the pass |
| A new log node with a full file system counted as a copy, and commits stopped with a second member | With under four segments none can be reclaimed, and nothing reported that | The node reports a stalled disk, so it is replaced |

A log node with more segments reports nothing: uploads free its space, and in an outage of the store all members would count as down.

**Still open.** A node that can read the store but not write to it counts as up. Counting only a node's own failed writes would
mark the busy nodes down when writes fail for all. `page_node_that_can_only_read_the_store_counts_as_down` is expected to fail.

**Cost.** In an outage, a controller or page node retries up to four requests for its checks instead of one.

**Tests.** `store_check_accepts_a_slow_response_and_restarts_after_a_pause`, `purge_erases_the_saved_state_of_a_host_that_can_start_no_compute`,
and `node_reports_a_file_system_that_fills_before_it_has_four_segments`, which needs a mount namespace.
