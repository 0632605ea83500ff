# One damaged record of a node or a purge made the backup unrecoverable

**Found by** an independent model, which damaged one object of each kind in the backup, and compared the drill with `recover`.

**Symptom.** With a damaged `nodes/NAME` or `catalog/deleted/ID`, `recover` failed for every tenant, also with `--skip-damaged`. In the second case it
had already fenced the backup and frozen the log nodes. A proxy's record that was damaged in the primary was enough: the next change of any node
made the backup node copy it over the intact one. The lag stayed 0, and no audit replaced it.

**Cause.** Node records were copied without a check, and read with a listing that fails at the first damaged one. Only the drill read the purges' records.

**Fix.** A damaged node record is not copied, and is no reason to delete the backup's. The audit replaces a damaged copy. The drill and `recover` list both kinds
as problems before any change, and `--skip-damaged` continues without them. A damaged node record then counts as an unreachable log node when the
recovery decides whether it has every catalog change.

**Tests.** `damaged_record_of_a_node_or_a_purge_is_refused_and_can_be_skipped` and `damaged_node_record_is_replaced_in_the_backup_and_never_copied`.
