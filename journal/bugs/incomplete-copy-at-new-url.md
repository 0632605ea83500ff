# Log nodes accepted a copy that lacked their last uploads

**Found by** an independent model, and left open by [an earlier fix](backup-under-running-nodes.md).

**Symptom.** All nodes kept their data directories, and moved to a copy from the last seconds, such as the destination of a replication. It had the last heartbeat, so they archived behind a gap.

**Cause.** A heartbeat in 5 s says nothing about the uploads after it.

**Fix.** At a new location, a log node reads the copy's catalog, and lists the object that holds the last archived byte of each of its logs above the horizon. It accepts the copy only if all exist.
The check precedes its first heartbeat there, so it can still return to the original. It waits instead of exiting, because the operator can complete the copy, and a concurrent cleanup or purge can fail one attempt.

| Rejected | Why |
|---|---|
| The same check at every start | One lost object would keep all three members from archiving any log |
| A check without the catalog | An empty prefix is either a purge that the node has missed, or a lost first object |
| A witness in the store and on the disk before each advance of the archived position | A PUT and a flush in the latency of every restore, and the peers adopt a position without it |

**Cost.** One read of each tenant's record and one listing for each log, only at a new location. If the original has lost a log's last object, the move waits until that is repaired.

**Still open.** A bucket that is set back at its own URL. For an older instant no fix exists: a commit is acknowledged without the store, as it must be in an outage, so none can depend on the store's contents.
For one of the last 10 s, see [the later attempts](bucket-set-back-by-seconds.md). A copy that lacks only catalog changes is [another bug](copy-lacks-catalog-changes.md).

**Tests.** `copy_gets_no_change_until_a_log_node_finds_its_archive_there`. `archive_has_no_gap_after_a_backup_is_restored_under_running_nodes` is expected to fail.
