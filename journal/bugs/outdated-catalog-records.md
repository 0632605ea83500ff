# A lost or outdated catalog record made later commands ineffective

**Found by** an independent model that tested the operator's tools.

**Symptom.** After the loss of `catalog/cluster`, `retention set 7d` succeeded, but a running controller kept its
window of 16 s and deleted history. After a tenant's record was put back from a backup, as the manual advised, a rotation
and a promotion reported success, but the old password and the old branch stayed in use.

**Cause.** Every node keeps the highest version that it has seen, and the versions had gone back.

**Fix.** A controller treats a cluster record below a version that it has seen as lost, and continues from that version.
A record that replaces a missing one starts at a request count of the Unix time in seconds, which log nodes need too.
An outdated tenant record is refused: its branches, log members and generations cannot be known. The manual asks for the
newest version.

That left a controller that had not read the newer tenant record. A higher term in the log proves nothing, because a successor or a concurrent
move also causes one. So each write now copies its version to `catalog-versions/NAME` in the background, and each read compares the two.

That left a version whose copy was not stored, or cannot be read within 0.5 s of the record. So a controller also [keeps the versions on its disk](copy-lacks-catalog-changes.md), compares each read with them, and after a restart copies those that it had not copied.

**Still open.** A controller that has never read the newer version, while the copy is unreadable, or while its writer is down and has not stored it.

**Left to try.** Store the copy before a change is acknowledged, and fail a read whose copy is unavailable. That adds a write to each restore's latency, makes a tenant depend on a second partition of the store, and was not built.
Versions that follow the clock, as the cluster record's do, are no fix: nodes would then accept the record's outdated log members and generations.

**Cost.** A concurrent GET for each read of a record, and a GET and a PUT after each write. A backup of a running cluster can hold a copy
that is newer than its record, so a recovery deletes the copies.

**Tests.** `retention/outdated_records.rs`, with an expected failure for the open case. `restarted_controller_refuses_a_record_whose_newer_version_was_not_copied` was the previous one.
