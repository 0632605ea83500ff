# A page node with a slow link reported the log nodes as unreachable

**Found by** an independent model, from two tests of `slow_links.rs` that failed at times.

**Symptom.** On an overloaded machine the controller marked the slow page node down with `fault=Partition`, and took its shard away by a takeover.
One earlier CI failure of these tests left no output, so that it had this cause is an inference.

**Cause in the product.** Log readers and the reachability pings shared one pool of four connections to each log node. With four reads in progress,
a ping waited behind responses of 2 MiB, and its timeout is 1 s. A connection's task also runs on the runtime that opened it, so log arrived on the runtime that answers requests.

**Cause in the test.** The injected link slept inside `recv`, for the whole of a read of any size, behind all earlier reads. That stopped a runtime thread with
its other sockets, and put a large ping behind megabytes. No real link does either.

**Fix.** Log readers have their own pool. The injected link still carries 4 MB/s, but gives sockets slots of 64 KiB in turn, and fails an early read with `EAGAIN`.
A thread repeats the `epoll` event, whose absence had made an earlier version with short reads hang (../slow-page-nodes.md).

| Option | Verdict |
|---|---|
| A longer ping timeout | Delays the detection of real partitions, and the queue has no bound in time |
| A separate pool for the pings of every role | A compute host's pings would stop retiring the dead connections that its elections use |

**Cost.** A page node has up to four more connections to each log node.

**Tests.** `page_node_reaches_the_log_nodes_while_many_readers_fill_its_link`, on the corrected link. With 0.2.0, 202 of 1,010 status reports named an unreachable log node, and with the fix 0 of 571 (one run each).
The two download tests have their original limit of 1.6 and their original divisor again. They measured 1.13 and 1.15.
