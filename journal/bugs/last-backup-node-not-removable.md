# The last backup node could not be removed

**Found by** an independent model.

**How it showed.** The documented removal of the backup was refused, and `reingest` then failed.

**Cause.** Every role needed one remaining node.

**Fix.** Backup nodes need none. The removal of the last one tells the log nodes, so that a recovery from its bucket reports lost intervals.

**Cost.** That removal needs two log nodes.

**Test.** `backup_refuses_a_primary_that_was_set_back_and_its_last_node_can_be_removed`.
