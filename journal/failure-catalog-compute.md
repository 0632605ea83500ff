# Known failures of stateless computes

Tests are in `crates/bunting/tests`. Those of the block cache are in `crates/block-cache`.

| Failure | Why not here | Test |
|---|---|---|
| A cancel ends the wait for the quorum, and the commit reports success | The preload library keeps the backend waiting | `no_commit_is_acknowledged_or_visible_with_two_log_nodes_paused` |
| A client lowers `synchronous_commit`, and loses an acknowledged commit | Every commit waits, whatever the setting | The same test |
| Readers see commits in another order than the log's | Possible here as in stock PostgreSQL, for transactions that commit concurrently. A restore is defined by the log: it is a prefix, and holds every commit acknowledged by its instant | `restores_during_load_hold_exactly_the_committed_prefix` |
| A refetched tuple lacks its command ID or speculative token | The page is pinned while a transaction may need them | `storage::cursors`, `one_transaction_loads_ten_times_the_budget`, `upserts_and_vacuum_race_under_continuous_eviction` |
| Pages of a GIN, GiST or SP-GiST build vanish, because they are logged last | A page without a real LSN is pinned until every running transaction has ended | `index_builds_survive_continuous_eviction` |
| An unlogged table has no main fork after a restart | The main fork reads as the init fork | `unlogged_tables_survive_clean_stops_only` |
| A subscriber confirms WAL that is only flushed locally | There are no replication slots and no replication connections | None: the feature is absent |
| A replica treats running transactions as aborted | There are no replicas. A branch starts from a shutdown checkpoint, so its open transactions really are aborted | None: the feature is absent |
| The local cache returns invalid pages after its file failed | The file is opened once and never resized, and every read checks a checksum. A mismatch ends the compute | `damaged_cache_file_restarts_the_compute`, `a_damaged_page_ends_the_process` |
| A counter wraps, and SLRU truncation or the boot state goes wrong | Modular comparisons; segment lists follow from the counters | `counters_wrap_around_with_crashes_and_branches` |
| A late page response replaces a newer write | A fill applies only to the slot version that requested it | `a_write_outlasts_a_late_fill_and_a_late_eviction` |
