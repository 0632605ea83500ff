# Three counters could wrap within a year

**Found by** an independent model, which read the eviction period. The others came from a search of all crates for narrow atomics, narrow fields that are
incremented, and plain comparisons of transaction IDs. None was seen on a running cluster.

A busy tenant here has 15,000 commits, 1,000 temporary files and 1,000 barriers a second.

| Counter | Wraps after | Effect | Fix |
|---|---|---|---|
| Eviction period, 32 bits | 50 days | Every pinned page counted as released, so an eviction could lose a write | 64 bits |
| Generation in a file handle, 25 bits | 5 hours, because the last freed entry is reused first | A removed file's handle named a live file again | The entry is retired at its last generation. The table has 4 million |
| Transaction ID of an action's last commit | 3 days | Its status was read at the head, where it can be a later transaction's, and the action lost that commit | The status is read just after the commit's provenance |

A wrapping comparison of periods was rejected: a page can stay written, and unvisited, for more than 2^31 of them.

These were checked, and need no change:

| Counters | Why |
|---|---|
| Transaction IDs, multixacts and their offsets in ingest, hints, patches and barriers | They have the epoch, or are compared by distance. Transaction buckets have the epoch |
| Futex words, slot sequences, the free list's change count | Compared only for equality, within one operation |
| Writer, assignment, configuration and token generations, takeovers, rounds, checks of a node | About one a second at most, which lasts 136 years |
| LSNs, call IDs, channel nonces, ring positions, record versions | 64 bits |
| Positions in a short provenance record | A full record is written beyond half their range |
| TCP timestamps of a client | Compared by distance |
| Counts of a channel report, a sketch, a download budget | Reset at each use |
| A session's counts of misses for prefetch | A wrap only delays one prefetch |

**Cost.** A slot of the block cache takes 48 bytes instead of 40.

**Tests.** `periods_keep_increasing_past_32_bits`, `pin_of_a_period_beyond_32_bits_waits_for_its_own_barrier`, `a_file_handle_is_not_repeated_after_the_last_generation_of_its_entry`,
`action_keeps_its_last_commit_after_a_wraparound` and `locks_and_assignments_survive_the_upgrade_and_the_wraparound`.
