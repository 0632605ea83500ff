# Two clock faults gave a final error instead of `unavailable`

**Found by** an independent model that checked a record of clients' requests under clock faults.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A clock step during a compute's start failed a diff as `internal` | The log writer's error, which restarts a running compute, reached the start's clients | A start that fails across a step is `unavailable`, so proxies repeat it | `clock_step_during_a_start_fails_no_connection` |
| With a lagging zone and another log node down, an undo's past `until` was an `invalid_value` | Only relative times were checked for a disputed clock | It is `unavailable` then | `relative_time_is_refused_if_the_only_log_node_is_behind` |

**Rejected.** Changing the log writer's error itself: any other kind means that the writer was fenced, which prevents its restart.

In the second case, a new branch's `created_at` [had the lagging zone's error](creation-time-of-lagging-zone.md).
