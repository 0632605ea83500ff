# Prefetch stalled subqueries on partitioned tables

**Found by.** An independent model that tested clients and SQL.

**Symptom.** On an empty cache, a correlated subquery over 730 partitions took 163 s, and 0.5 s on cached pages.

**Cause.** Each unpredicted miss lists the plan's nodes, and listed a subplan again for each partition that refers to it.

**Fix.** The walk keeps a set of the nodes that it has listed, which costs one insertion for each.

**Tests.** `hooks::prefetch_lists_a_shared_subplan_once` compares the backend's peak memory with and without misses.
