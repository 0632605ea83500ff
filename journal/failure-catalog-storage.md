# Known failures of archives, branches and object storage

Each row is a failure reported for a similar system. Tests named `module::test` are in
`crates/bunting/tests/retention`; others name their crate or test binary. A test's name may be shortened.

## Archive and trimming

| Failure | Why not here | Test |
|---|---|---|
| Log is trimmable before its upload | The archived position advances only on confirmed uploads | `archive::archive_has_no_gap`; planted bug "trims when an upload starts" |
| The archive stops because replacement nodes began in the middle of a segment | An object starts at any frame boundary, and a new member copies everything above the archived position | `failover`: `all_three_log_nodes_are_replaced_under_load` |
| A failed attempt's cleanup deletes the retry's object | An upload is never cleaned up. A log object is deleted only when it ends below the horizon, or by a purge | `archive::archive_has_no_gap`, with errors and lost responses |
| The position advances before a segment switch's padding has arrived | Uploads take whole stored frames below the commit position | `archive::segment_switches_are_archived_and_restorable` |
| Archived bytes are later overwritten | Only committed frames are uploaded | `log-node`: `uncommitted_tail_is_neither_archived_nor_read` |
| The archiver discards log to protect its disk | No code discards unarchived log; the budget refuses frames | `outage::full_log_disk_stalls_the_writer_and_loses_nothing` |
| Killed archivers leave permanent gaps | The position covers a contiguous prefix, and the next uploader starts there | `archive::archive_has_no_gap`; planted bug "passes an earlier upload" |
| A restore lacks its first segment | A restore reads layers, which reach the horizon before any log is deleted | `branch_points::log_is_deleted_only_after_layers_hold_it`; `races` |
| A consumer accepts a gap | Every chunk has its start LSN, and the reader stops at a gap | `log-node`: `reader_reports_a_gap`; `damage::verify_names_a_gap` |
| The source drops its log while the archiver is down | The archiver is the node that trims | `log-node`: `no_node_trims_above_the_archive_while_uploads_fail_and_nodes_restart` |

## Branches, restore and garbage collection

| Failure | Why not here | Test |
|---|---|---|
| A branch at the head misses commits because the page service lags | The head comes from the log quorum | `branch_points::branch_holds_commits` |
| A branch point on a page header cannot start | A branch point is a record's end, stored with that record's start | `exactness`: `branch_at_any_cut_equals_stock_recovery`; `pg-ingest`: `resolves_every_position_to_the_preceding_boundary` |
| A restore includes later physical changes | The cut is the end of the last included commit | `pg-ingest`: `finds_the_cut_in_a_branch_and_in_its_child` |
| The time search assumes ordered commit timestamps | It searches their running maximum | `service`: `timestamps_out_of_log_order_cut_at_the_first_later_commit` |
| A time resolves below the branch point | The search picks the lineage's segment first, and refuses what is outside the window | `service`: `child_restores_follow_its_own_lineage`, `refusals` |
| An idle database cannot be restored | A restore reaches the log's head and needs no later commit. A horizon keeps the last commit | `depth::hot_page_is_read`, which restores into an idle day |
| The branch point was already collected | The pin and the horizon change in one record | `races`; `simulation`: `cleanup_never_deletes_what_a_branch_needs` |
| An unloaded child loses its pin | Pins come from the catalog, not from open branches | `races`, whose branches are idle and whose page nodes are killed; planted bug "ignores pins" |
| Compaction replaces layers during a read | A read holds its manifest, and deletion waits for it | `layers`: `read_in_progress_keeps_the_layers_that_cleanup_drops` |
| A child misses records that its parent has not ingested again | A read waits for every ancestor | `branch_points::branch_holds_commits`; `layers`: `child_of_a_parent_that_is_behind_refuses_to_read` |
| A branch is usable before it is durable | The reply follows the archive's upload and the catalog's write, and no layer is needed | `branch_points::branch_holds_commits` |
| A child inherits replication slots | Slots are files that WAL does not carry. Every compute starts with an empty `pg_replslot`, and no tenant role may create a slot | None: no path stores a slot |
| The retention cutoff uses file modification times | It uses commit timestamps and LSNs | `depth::hot_page_is_read`; `damage`, which rewrites layers |
| A deleted branch returns | The deletion is a catalog write, made first | `deletion::deleted_branch_is_recoverable`, which restarts the nodes |
| A tenant's deletion races with a branch's creation | Both change one record, which accepts nothing after the deletion | `deletion::deleting_a_busy_tenant_leaves_none_of_its_objects` |

## Object storage

| Failure | Why not here | Test |
|---|---|---|
| A writer's own retry returns 412 | It reads the object back and compares it, or looks for its operation's ID | `local-s3`: `own_write_with_a_lost_response_is_reported_as_written` |
| Status 409 is read as "exists" | It is retried | `local-s3`: `status_409_is_retried_and_never_read_as_an_existing_key` |
| A stale writer's create succeeds because cleanup deleted the fence | The fence is the one manifest key, which only a purge deletes. Nothing reads a purged branch | `layers`: `owner_that_resumes_a_compaction_after_a_takeover_changes_nothing` |
| A failed multipart upload looks successful | No upload is multipart: a layer is cut into objects of 16 MiB | None: no such request exists |
| A listing stops at 1,000 keys | Listings are paginated, and manifests decide what is live | `local-s3`: `listing_and_deletion_go_past_1000_keys`; `log-archive`: `listing_continues_past_one_page` |
| A timeout is read as absence, and live layers are deleted | Only 404 means absent, and no deletion follows from an absent layer | `local-s3`: `outage_is_selective_and_never_read_as_absence` |
| Bursts of 503 SlowDown | Concurrency is bounded, and retries back off | `archive::archive_has_no_gap`, which throttles the prefix; `local-s3`: `compare_and_swap_outcomes_are_true_under_every_fault` |
