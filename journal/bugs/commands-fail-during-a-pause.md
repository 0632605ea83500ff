# Commands failed at once while a node was paused

**Found by** an independent model that paused random nodes under the cluster tests.

**How it showed.** After a stall of about a second, `history`, `verify`, `tenant create-token`, `compute restart`, `compute suspend`, a rotation or a promotion failed with `is down`.
`branch show` omitted a running compute.

**Cause.** Three missed pings mark a node as down, which ends its calls so that a failover can start. `run_with_failover` repeated an operation only if the tenant's record changed within 1 s,
so neither a return of the node nor a later replacement helped. History, activity, the start of a token's history, and the log queries of `diff` and `undo` did not use it at all.

**Fix.** `run_with_failover` also repeats after a return, and keeps looking for a return or a replacement while the node is silent, for up to 30 s. A node that refuses connections gets no wait.
Those queries now use it. A promotion, a reingest, a move, a snapshot's start and a branch's statistics wait likewise. Failure detection and the first failover are unchanged.

| Rejected | Why |
|---|---|
| More missed pings | Slows every failover |
| Let each call wait | A fence, a deletion and a purge succeed without the node, and would be delayed |
| Retry in the command line | Leaves out the API and the console |
| Wait while a promotion reads the replication slots | The branch admits no client then, and a waiting client cancels the promotion after 2 s. It still fails, and changes nothing |

**Cost.** With an unreachable machine and no replacement, a command fails after up to 30 s instead of 2 s.

**Tests.** `failover/paused_nodes.rs`.
