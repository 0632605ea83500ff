# Page nodes that lack CPU time take shards from each other (open)

**Found by** `promises_hold_while_computes_fail`, with the whole cluster on one shared core. Page nodes counted as down 124 times in 4 minutes, and nothing was committed for 71 s. The cause comes from reading the code, and was not measured.

**Cause.** A node is down after three pings that take over 400 ms, and up after one answer. A takeover follows at once. A standby or a displaced owner needs only to have answered its last ping, and another node to have been up for as long as the owner has been down, 3 s at most. Nothing counts a shard's takeovers: only returns are limited.

Each takeover closes the shard's branches without a flush. A new owner that was no standby ingests every open branch's log again from its last flush, up to 5 minutes back. That takes the CPU time which the next pings lack, and the next takeover discards the work.

**Options.**

| Option | Why not yet |
|---|---|
| A longer timeout, or more pings | Slows every failover after a pause or a power loss |
| A delay that grows with a shard's recent takeovers, unless the owner refuses connections | The best candidate, since a single failover stays as fast. It delays the second of two real pauses or partitions, and the controllers must share the count through the tenant's record, which changes a stored format |
| A flush before the shard is closed | The new owner must then reopen the shard, and the old one is the node that lacks CPU time |
