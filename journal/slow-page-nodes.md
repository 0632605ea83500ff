# A page node that cannot keep up

**Problem.** With its inbound link at 20 Mbit/s, a page node answered every ping and kept its shard. After 300 MB of log no copy opened within 110 s,
although two page nodes were idle. In one run the link carried 903 MB in six minutes.

## Moving the shard

| Option | Result |
|---|---|
| A fault in the failure detector, by lag | Rejected. One busy tenant would mark its node down, move every other tenant, and then do the same to the next node |
| Move when the owner lags and another node reports none | Rejected. An idle node has no lag whatever its link, so a slow store or slow log nodes would move the shard in a circle |
| Add a standby, and promote it only when it has reached a position that the owner is far from | Chosen. It compares two nodes on the same log, and a failed trial changes nothing |

A standby does not compact, so it can beat an owner that is only overloaded. Hence one move per shard, until ten minutes pass without a backlog.

The first design measured lag by the positions that requests wait for. A compute that only writes polls with position zero, so that saw nothing.
The reader now also says whether it is behind, and the controller takes the archived position as the target.

A restore that was already waiting kept its call to the old owner for 55 s. It now rereads the record every 2 s, and asks the new nodes.

With the link at 20 Mbit/s, 300 MB written in 5.6 s and a development build on a loaded machine, the copy answered after 4.8 s, and the link had carried 25 MB.

## Downloading once

The reader asked the other two members 100 to 200 ms into each chunk, which takes 800 ms on that link. From the archive it hedged every part,
and cancelled and repeated up to 192 MB of requests when they timed out together.

A hedge that did not help now sets the delay of the next, which decays by 5% a chunk. A delay derived from the time of all chunks was rejected:
it would follow a member that slows down gradually, and never try another. The archive is read without hedges after a stall of 2 s. Its first
version kept a window of 24 MiB, which never completed on a link below 0.8 MB/s; large objects are now read one at a time, and small ones still together.

Bytes received per byte of log at 4 MB/s, in single runs of `slow_links.rs` that include the first hedges and the prefetched remainder:

| Source | Log | Before | After |
|---|---|---|---|
| Log nodes | 40 MB | 2.60 | 1.48 |
| Archive | 80 MB | 7.02 | 1.30 |

**A wrong turn in the test.** Its slow link first shortened each `recv`. Tokio takes a short read for an empty socket and waits for the next
event, so three tests hung with megabytes unread.
