# A short outage of the page nodes left all shards on one or two of them

**Found by** an independent model, in a run at 2 TB on 68 page nodes, and reduced to eight nodes on one machine.

**Symptom.** All page nodes were killed, and returned 5 s later with their disks. Two nodes then owned 61 of 64 shards. Commit p99 was 58 s,
and the shards spread again only after 3 minutes, through standbys that downloaded what other disks already had.

**Causes.**

1. A node counts as down after three pings, and the pings of different nodes are not aligned. For up to 200 ms, the last dead nodes counted as up, and took every shard.
2. The same happens at the other end: the first node to return is the only candidate.
3. A takeover ignored disk space.
4. Nothing remembered which node had a shard's data. Only a standby swap kept that.

**Fix.** `control-protocol/src/takeovers.rs` and `shard_returns.rs`; [the rules](../../docs/internals/failover.md#page-shard-takeover).
A target has answered its latest ping. One that returned during the owner's outage waits 3 s. One without room takes at most twice an equal share,
until 20 s have passed. The record keeps the displaced owner, and the shard returns to it through a standby that no record names.

| Option | Verdict |
|---|---|
| Probe the target before each takeover | Adds a round trip and, with 30,000 tenants, as many probes. The latest ping says the same: a target that died with the owner has missed at least one |
| Never move to a node without room | A tenant that is larger than its disks, or has one shard on each node, would not survive a single failure |
| Limit only a tenant's share on a node | Does nothing for 30,000 tenants of one shard. The wait after a shared outage does |
| Keep the old owner as the standby | Needs no new field, but small tenants would hedge to a dead node for good, and nothing tells that standby from an ordinary one |
| Remember the old owner in the balancer's memory | Lost when the controller is in the same outage |
| Return the shard in the catalog at once | The returned node first ingests up to a memtable of log, and may have an erased disk. Reads would wait for both |
| List the returned node as the standby first, as a drain does | Two writes, and it evicts a real standby |
| Return it in the balancer's round | That round sleeps 1 s and can wait 3 s for another standby, which leaves no margin within 5 s |

A return that two controllers dispute would repeat every few seconds. So a shard returns a second time within 10 minutes only to a node that was down in between.

**Cost.** A field in the record, written from format version 4 on. Each ping of a page node carries its disk use and eight largest tenants.
If several nodes stay down and the others lack room, some shards wait 20 s for their takeover. A suspended tenant's shard returns at its next wake, which is one more move.

**Tests.** `takeovers::tests`, `adds_no_standby_while_a_displaced_owner_may_return`, and `shards_return_to_their_nodes_after_one_node_has_taken_them_all`, which times out on 0.2.0.
