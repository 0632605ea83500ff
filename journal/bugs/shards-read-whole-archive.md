# Each shard read the whole archive after the loss of a page node

**Found by** an independent model, in a recorded run with 64 shards on a machine at a load average of 300. After a page node lost its disk, the
tenant did not commit for the remaining 110 s of faults, and one copy opened after 92 s. The page nodes had logged 287 reads of the archive without a filter.

**Causes.** A shard that replays archived log lets log nodes split it, unless:

- Its branch is open only as a copy's ancestor. An ancestor has no log configuration, so its reader knew no log node. This needs no load.
- One request failed, or took 2 s. The shard then downloaded and parsed the rest of its backlog whole. A stopped log node gets every third
  object, and a zone's failure takes a log node together with a page node.

**Fix.** A copy's log nodes split its ancestors' archives. A failed or late request goes to the next log node, while the earlier one keeps running.
The reader gives up after 2 s with 2 shards, and after up to 8 s with 64, because the fallback costs more with each shard.

**Result.** 64 shards, 229 MiB of log, one of three page nodes killed, then a restore and a scan. One run each, on 10 cores of a loaded machine:

| Also killed | Read from the archive before | After | Scan done before | After |
|---|---|---|---|---|
| Nothing | 4,821 MiB | 18 MiB | 20.6 s | 4.4 s |
| A log node | 5,051 MiB | 18 MiB | 11.4 s | 5.9 s |

A run like the first, but on reserved cores and so not comparable, had 8 reads without a filter. A lost disk together with a split from 16 to 64
shards still nearly stopped its commits for 30 s, and its slowest copy opened after 44 s.

**Wrong guess.** The dead log node was expected to be the trigger. The control without it read as much, which revealed the first cause.

**Cost.** If all log nodes of a copy are silent, a sharded ancestor's replay starts up to 8 s later.

**Tests.** `any_running_node_filters_the_archive_for_a_shard_without_a_configuration` and
`a_failed_or_silent_member_is_replaced_and_a_slow_one_is_awaited`. No test covers the page node's passing of the addresses to an ancestor.
