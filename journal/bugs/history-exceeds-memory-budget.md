# Concurrent history requests exceeded a page node's memory budget

**Found by** an independent model that read the code. We then reproduced it.

**Symptom.** With a budget of 512 MiB and a tenant that had created 4,000 tables, 32 concurrent `history --search`
commands took the page node to 1,188 MiB. One listing added 23 MiB.

**Cause.** Each listing holds its own catalog pages and events, and nothing limited their number.

**Fix.** One listing runs for each 128 MiB of the budget. A tenant gets half of them.

**Cost.** Further listings wait, and fail as `unavailable` after a minute. Undo and diff are not queued: a controller
already limits them for each tenant.

**Test.** `page_node_stays_within_its_memory_budget_with_concurrent_history_searches`: 816 MiB before, 324 MiB after.
