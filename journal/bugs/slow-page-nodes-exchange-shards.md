# Page nodes that lack CPU time take shards from each other (partly open)

**Found by** `promises_hold_while_computes_fail`, with the whole cluster on one shared core. Page nodes counted as down 124 times in 4 minutes, and nothing was committed for 71 s.

**Cause.** A node is down after three pings that take over 400 ms, and up after one answer. A takeover follows at once. A standby or a displaced owner needs only to have answered its last ping, and another node to have been up for as long as the owner has been down, 3 s at most. Nothing limited takeovers, only returns.

Each takeover closes the shard's branches without a flush. A new owner that was no standby ingests every open branch's log again from its last flush, up to 5 minutes back. That takes the CPU time which the next pings lack, and the next takeover discards the work.

**Fix.** Each controller counts a node's *flaps*: recoveries of the same process from two or more faulty pings (`controller/src/health/flaps.rs`). If both the owner
and a candidate have 2, 3 or more, the owner must be down for 4, 8 or 16 s first. A refused connection clears the count, and so does a minute without a flap. Returns are unchanged.

| Option | Verdict |
|---|---|
| A longer timeout, or more pings | Slows every failover after a pause or a power loss |
| A delay that grows with a shard's recent takeovers | The controllers must share the count through the tenant's record, and every shard pays for its own first takeovers. All controllers see a node's flaps anyway |
| A delay by the owner's flaps alone | Keeps shards on one slow node beside healthy ones |
| Count only the times that a node is down | The first draft. One run had just 11 of those on three nodes in 70 s, and a stall of over 10 s after takeovers |
| Count each missed ping | Packet loss would delay the takeover after a power loss |
| A flush before the shard is closed | The new owner must then reopen the shard, and the old one is the node that lacks CPU time |

**Measurements.** Three page nodes share one core with busy loops. A tenant has four shards, 16 MiB of shared buffers and a cache of 32 MiB, and `pgbench -N -c8 -R1000` runs at scale 8.
The counts include the 2 s before the starvation. Debug builds, one run each, at load averages of 220 to 430.

| Busy loops; duration | Build | Times down | Shard moves | Commits | Longest stall |
|---|---|---|---|---|---|
| 50; 50 s | Before | 3 | 6 | 4,841 | 17 s |
| | After | 3 | 0 | 15,556 | 5 s |
| 100; 60 s | Before | 35 | 39 | 1,083 | 48 s |
| | After | 28 | 10 | 1,116 | 53 s |

**Still open.** With 100 loops the moves fell, and the stall did not. Whether the remaining moves cause it, or a third of a percent of a core cannot serve that load at all, was not isolated.
The first takeovers precede any flap, since they look like a single failure. `first_takeover_between_slow_nodes_is_deferred` shows that, and is expected to fail.

**Cost.** While both nodes flap, the takeover from one that is really paused, cut off or without power takes up to 16 s.

**Tests.** `flapping_nodes_take_shards_from_each_other_only_after_a_backoff`, `backoff_applies_only_if_both_the_owner_and_the_target_flap` and `health::flaps::tests`.
