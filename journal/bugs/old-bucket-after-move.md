# After a move to a copy of the bucket, a node with the old flags used the original

**Found by** an independent model that tested the check for copies of a bucket.

**Symptoms.**
- A log node that kept its old endpoint and started last archived into the original. The copy's archive had a gap, and the branch did not open.
- The check itself had caused an outage: when the store's URL changed, one proxy on the dead URL kept every restarted node waiting.

**Causes.** Unchanged flags skipped the comparison with peers. Any peer's failure to write a probe counted as doubt about the store.

**Fix.** A node with unchanged flags compares its store with that of every peer, because two such nodes would confirm each other.
On a conflict it sends no more requests to the store, and exits after ten comparisons. An exit at once would let one controller that was
pointed at a backup end every correct node; now that controller exits first. A proxy stores no data, so its failed probe is ignored.

**Not closed.** Only a log node waits for the first comparison; the other roles can write to the original until it ends.
A peer of another role on a dead URL still keeps the nodes on a new URL waiting, and the warning now names it. Accepting the new URL
would split the cluster if it were a backup's, and the original returned.

**Cost.** Each start lists the nodes and calls each once. A paused peer delays a restarted log node's first upload by 1 s.

**Test.** `move_to_a_copy_ignores_a_proxy_and_stops_the_nodes_with_the_old_flags`. Its first form left the controller alone on the copy.
An unconfirmed controller exits at a conflict, so the test now adds a second node.
