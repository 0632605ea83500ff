# `verify` failed when two log nodes were silent for a second

**Found by.** The fault test `dense_rows_are_exact_on_both_replicas_of_a_shard`, once, on PostgreSQL 18 at a load of about 80. No fault was in force, and no node logged
anything. Why the log nodes were late is not known.

**Cause.** The archived position had one timeout of 1 s, chosen for a caller that then reads the archive itself. `verify`, `reingest`, the scrubber and
cleanup have no such alternative, and failed.

**Fix.** Only that caller keeps 1 s. The others wait 5 s, as for every other request to a log quorum.

**Test.** `verification::verify_waits_for_a_log_quorum_as_long_as_other_commands`.
