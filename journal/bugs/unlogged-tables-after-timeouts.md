# Three timeouts emptied unlogged tables after a clean stop

**Found by** the model that fixed the earlier losses of unlogged tables, which listed them as known issues.

| Symptom | Cause | Fix |
|---|---|---|
| A controller paused for over 20 s in a move | The source's hold on starts ended and a client restarted the compute. The target's election then ended it as a crash does | The source announces such a restart to the target before it logs anything. The target suspends that compute before an election or a fence, or refuses the announcement if it has begun one |
| A shutdown took over 90 s before a fence | The fence followed the first timeout of its request | The request is repeated while the log, the checkpoint's writes or the saved pages have advanced in the last 60 s |
| An upload took over 30 s after a failover | The start had a fixed deadline | Each new object extends it |
| `branch show` said `suspended` while only the host had the tables | It knew only whether a compute served | It says `suspending`, and has `is_suspension_pending` |
| A shutdown needed a new WAL segment on a full disk (read, not run) | PostgreSQL writes one byte to set the segment's size | The shim sets the size with `ftruncate` |

**Rejected.** A deadline in the controller leaves the pause between its check and its write. A hold without a limit
would keep the branch closed after a controller's crash. Asking every host before each start would delay each failover.

**What has no fix.** A host that is silent for 30 s before its upload cannot be told from a destroyed one, so the branch either
stays closed until an operator acts or starts without the tables. It starts, as `host_loss_before_the_upload_is_a_crash_and_serves_no_outdated_rows`
requires. No command has reported that stop as complete. Uploading before the shutdown checkpoint would only move the interval: until the upload ends, one disk has the only copy.

A host that dies during a start, after PostgreSQL has logged more than its parameters, still counts as crashed. Stock PostgreSQL
empties unlogged tables after any kill from its start on. Looking past those records is unsafe, because a vacuum advances `relfrozenxid` without a commit.

**Cost.** A deletion or promotion waits for as long as a shutdown makes progress. A start that waits for an upload lists the branch's
objects twice a second. `branch show` makes one more call for a suspended branch. The announcement is kept in memory, so a target that
restarts during the controller's pause, or runs the previous release, does not suspend the source. A [later fix](late-move-fences-source.md) replaced it.

**Tests.** `move_that_is_recorded_after_its_source_has_restarted_keeps_unlogged_tables`, `fence_waits_for_as_long_as_the_shutdown_makes_progress`,
`start_waits_for_as_long_as_the_upload_makes_progress`, `start_waits_for_a_pending_upload_and_refuses_a_missing_one`, `new_wal_segment_needs_no_disk_block`.
