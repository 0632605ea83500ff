# Known failures of replicated logs: the protocol

Tests are in `crates/simulation/tests`, `crates/log-protocol/tests` and `crates/log-client/tests`.
Failures of the journal and of uploads belong to the log node.

| Failure | Why not here | Test |
|---|---|---|
| A log mixes two writers' frames | A member appends only after `Synchronize` has truncated it | `keeps_commits_through_three_terms`; planted bug "keeps a diverged tail" |
| A vote precedes the flush of earlier frames | A reply waits for all earlier records of its log | Simulation, with torn writes |
| A position falls inside a record | Every position is a frame end, and frames are stored whole | The oracle's `check_replica` |
| A truncation stops halfway, or is skipped after a restart | It is one record, together with the new history | Simulation, with torn writes |
| A late election message truncates correct frames | The member computes the truncation point itself, ignores a repeat, and asserts that it is not below the commit position | Simulation, with duplicated requests |
| A wiped node denies committed frames | Requests name a disk identity | `a_node_with_another_disk_does_not_vote`; simulation, with disk loss |
| An old writer commits after recovery has read the log | A log is chosen only from votes, or relayed under its own term | `elects_one_writer_per_term`, `keeps_commits_with_delayed_replies` |
| A migration ranks donors by their current term | One `get_rank` serves elections, heads and membership changes | `replaces_all_members_during_an_election`; planted bug "picks the longest log" |
| Trimming races with a copy | A failed read is retried, and the target skips to the archived position | `skips_to_the_archived_position` |
| A late copy recreates a deleted log | A tombstone answers every request | `a_tombstone_outlasts_a_restart_and_a_delayed_copy` |
| Replacement members lack unarchived log | A change completes only when each added member holds all of it | `replaces_every_member_without_fencing_an_idle_or_busy_writer` |
| Archived bytes are later overwritten | Uploads stop at the commit position | Simulation: the archive must equal the log |
| A consumer accepts a gap | A frame must start at the log's end | Simulation, with reordered requests |
| A new branch misses commits | The head is the best log of a quorum, not a commit position | `reaches_a_head_with_every_acknowledged_commit`; planted bug |
| A branch point is already collected | Pin and horizon are in one record | `cleanup_never_deletes_what_a_branch_needs`; two planted bugs |
