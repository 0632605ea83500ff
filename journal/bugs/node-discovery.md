# Controllers misjudged new, damaged and restarting nodes

Found by independent models that tested the operator's tools and the log.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A compute that had moved to a new host was fenced, and lost its unlogged tables | Another controller took the host, which it had not listed yet, for a removed one | It lists the nodes again before a failover, a hand-over or giving up a call | `controller_that_has_not_listed_a_new_host_leaves_its_compute_running` |
| One damaged object under `nodes/` hid every node | It failed the whole listing | It is skipped and named in the log. Its node loses no work for it | `damaged_node_record_hides_no_other_node` |
| A log node in a crash loop stayed a member | Each answered ping reset its down time | Five short runs in a row are a fault, until one lasts 3 s | `log_node_in_a_crash_loop_is_replaced` |

**Cost.** One listing, shared by concurrent requests, before work leaves a node that was removed.
