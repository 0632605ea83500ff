# The drill passed a backup that had lost objects

**Found by** an independent model.

**How it showed.** Without one manifest, `recover` returned a branch without tables. Without one log object, a restore had 2 of 6 rows. Without a record, the tenant vanished. None was copied again.

**Cause.** The check derived what it expected from what it found, and `recover` checked less than the drill.

**Fix.** An inventory lists each record and the end of each log. One check compares the bucket with it, for the drill, for `recover` before its first change, and for an audit in the backup node. See [the design](../backup-evidence.md).

**Rejected.** Reading every layer in `recover`: its time would grow with the data, and a damaged layer fails its checksum at the first read anyway.

**Cost.** One write for each slot that has changed in a round. `recover` lists each tenant's layers and its whole log, and reads its record, manifests and last log object twice.

**Test.** `retention/backup_losses.rs`, and the model `backup::losses`.
