# Known failures of replicated logs: the node

Tests are in `crates/log-node` and `crates/bunting/tests/failover`.

| Failure | Why not here | Test |
|---|---|---|
| An acknowledgement precedes the flush | Replies are sent after one `O_DSYNC` write | `segments_are_written_synchronously` |
| A retried fsync succeeds after the kernel dropped the pages | The first error ends the process | `failed_write_is_fatal_and_never_acknowledged` |
| A restart trusts data that is only in a cache | Recovery synchronizes the last batch before it serves | None: a killed process cannot show it |
| Corruption is reported as absence | Damage ends the disk's identity | `flipped_bit_in_any_acknowledged_sector_is_damage_even_in_the_last_batch` |
| Power loss looks like corruption on every node | Each sector says whether it was written | `power_loss_keeps_every_acknowledged_batch_and_the_identity` |
| A wiped or rolled-back node votes | Identity and confirmation | `empty_disk_is_not_a_member`, `rolled_back_node_does_not_vote_while_another_is_cut_off` |
| Replacing all members loses the unarchived log | Each added member holds all of it first | `all_three_log_nodes_of_a_suspended_branch_are_replaced` |
