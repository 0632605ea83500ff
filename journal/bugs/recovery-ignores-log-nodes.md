# `recover` ignored log nodes that held commits

**Found by** an independent model.

**How it showed.** Three log nodes were added while the backup node was down. After the loss of the bucket, five tenants vanished without a report. A node that was silent for 20 s counted as lost.
After a reboot of the two remaining members, the last commit was dropped.

**Cause.** The list of log nodes came only from the backup. Silence was taken for loss, but not for the evidence that lets rebooted members form a quorum.

**Fix.** A controller sends the list to every log node before it keeps a record, and `recover` follows those lists. If any log node answers, a silent one stops the command until the operator declares it lost. Its disk then counts as destroyed, as after `node remove`.

**Rejected.** Each log node stores its own listings: a controller can use a new node before they have seen it. One key with the newest list: two controllers have no common order of versions.

**Cost.** One call to each log node after a change of the list or a controller's start, which the next catalog write waits for, for up to 1 s. If no log node answers at all, the region counts as lost.

**Test.** `recovery_finds_new_log_nodes_and_stops_for_a_silent_one`, and `lose-bucket-after-backup-faults`. The reboot was checked only with the finder's script.
