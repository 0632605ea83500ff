# A node with newer data joined a backup from before the upgrade

Left open by the model that wrote [the previous fix](backup-under-running-nodes.md).

**Symptom.** A cluster was recovered from a backup without a heartbeat. Once its new counter had passed that of an old data directory,
a node started with that directory, and could archive behind a gap.

**Cause.** Two histories with different origins were compared only by their counts, because the replacement of a damaged object has a new origin too.

**Fix.** A history that starts in a store without the object records that, and a replacement inherits it. A node whose own history has another
such start refuses the store at any count. A running node does not exit, because the loss of that one object looks the same.

**Cost.** After that loss, the documented deletion of `store.heartbeat` is needed however long ago it was. The format has version 3.
No release has an earlier one, and it is replaced like a damaged object.

**Test.** `node_refuses_a_backup_without_a_heartbeat_after_it_has_passed_its_heartbeat`.
