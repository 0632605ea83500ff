# The lag omitted commits on log nodes that the backup node had not listed

**Found by** an independent model that read the poll of the log nodes.

**Symptom.** A commit was on two log nodes, whose records under `nodes/` were lost. The backup's time passed that commit after a poll of the third member alone.

**Causes.** A poll counted as complete if at most one *listed* node was silent. It also counted as complete before the node had read any tenant, and that time was published later.
The suspected trigger was a damaged record. By the code, that is mostly harmless: a starting backup node waits for it, and a running one keeps the record that it has read. It matters only for a node that is new, like a listing of a large cluster that is not read to its end.

**Fix.** A log's member that the listing lacks counts as silent, unless its disk is destroyed. An incomplete poll discards the earlier ones, until one was complete with all tenants known. The node logs why its lag grows.

**Cost.** Each round visits the members of all logs. The lag grows until such a node has a record again, or its logs are repaired.

**Tests.** `backup_time_waits_for_two_log_nodes_whose_records_are_lost`, which failed before the fix, and `member_that_the_listing_lacks_counts_as_silent_unless_its_disk_is_destroyed`.
