# A recovery from a backup left a gap in the archive

Found by an independent model that tested the operator's tools.

**How it showed.** After the documented recovery, every node was up and commits were acknowledged. Once a page node's disk and the journals were gone, the branch never started again.

**Causes.** The log nodes kept an archived position past the backup's end, and only controllers checked [the heartbeat](outdated-bucket.md). They skipped that check
at an unchanged URL, and when any peer used the backup, such as a proxy with an empty directory.

**Fix.** Every node with state records the heartbeat, never lowers it, and checks it at each start. The documented recovery starts from empty data directories.

**Rejected.** Uploading the missing range again: a log node has trimmed it.

**Limits.** A backup from the last 10 s passes. So does one that replaces the bucket under running nodes. A node that keeps its directory is accepted once the recovered cluster's counter has passed its own.

**Cost.** One GET and one small file write per node in 5 s.

**Test.** `nodes_with_data_refuse_a_backup_at_the_same_url_or_that_a_peer_uses`.
