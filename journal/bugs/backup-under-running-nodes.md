# Nodes with newer data used a backup of the bucket

Left open by the model that wrote [the previous fix](backup-beside-newer-disks.md).

**How it showed.** A backup replaced the bucket under running nodes, or a node returned with its data directory to a cluster that had been recovered
for longer than the backup's age. Commits were acknowledged, and archived behind a gap.

**Causes.** Only a start acted on an outdated heartbeat. The heartbeat was a counter, which the backup passed in time.

**Fix.** A running node exits too. A controller adds a random epoch ID to the heartbeat when it starts or has been silent, so a backup that continues differs from its original at every later count.
A missing or damaged heartbeat proves no backup, and ends no running node. An independent model showed that this let a backup of the previous release pass.
That one lacks `claims/` too, which now counts as proof.

**Still open.** A backup that has the last heartbeat which a node has seen, so one from the last 10 s. Running nodes also acknowledge commits for up to 5 s after a restore.

**Rejected.** Uploading the range again: the log nodes have trimmed it. Refusing an upload whose predecessor is missing: that brings no commit back, and
the loss of one archive object that the layers already cover would stop its branch.

**Cost.** The heartbeat grows to at most 4 KB.

**Test.** `node_refuses_a_backup_while_it_runs_and_after_the_backup_has_passed_its_heartbeat`.
