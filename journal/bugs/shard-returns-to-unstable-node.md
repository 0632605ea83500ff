# A shard returned to a node that kept failing

**Found by** an independent model that checked [the return of shards](outage-piles-up-shards.md). No release had the bug.

**Symptom.** One of two page nodes was paused for 2 s in every 6 s. Reads stalled for about 2.6 s at each pause. With 0.2.0 they stalled once.

**Cause.** A shard returned whenever its node had been down since the last return. Only log nodes are diagnosed as in a crash loop.

**Fix.** From the third return in a series, the node must have been up for 60 s. A series ends after 10 minutes without a return.

| Option | Verdict |
|---|---|
| Delay the second return too | Two restarts in a row are ordinary, and the first node's disk is the warm one |
| Count such a node as down | It may be the only one |

**Cost.** A third outage in a series is followed by a minute on the other node. An unstable node still costs three stalls, and more if it fails less often than once a minute.

**Test.** `shard_returns_again_only_to_a_node_that_was_down_since`.
