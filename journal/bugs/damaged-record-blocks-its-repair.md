# The scrubber and the backup waited for each other

**Found by** an independent model.

**How it showed.** A tenant's record was damaged, and the backup node restarted. The tenant stayed down.

**Cause.** The repair needs a complete backup, whose first sweep needed that record.

**Fix.** A damaged record counts as lost while the other bucket has an intact one, in both directions. A later version on a log node still holds the backup's time.

**Cost.** None.

**Test.** `scrubber_repairs_a_record_from_a_backup_node_that_has_started_after_the_damage`.
