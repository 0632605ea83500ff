# Two backup buckets each got half of the tenants

**Found by** an independent model.

**How it showed.** With a second node on another bucket, the lag was 0, and a recovery from the first lacked commits. After a move to a new bucket, a recovery from the previous one reported no loss.

**Cause.** Peers never compared buckets, and the controller merged their states slot by slot. The log nodes released records to whichever bucket asked, and `recover` took their silence for completeness.

**Fix.** A claim in the primary names one bucket. Another one gets it only if no other backup node answers, and the node is registered or alone. The log nodes store the time of such a move, or of the last node's removal,
and do not complete an earlier backup. The controller reports one state whole.

**Rejected.** Independent backups side by side: the log nodes would need a hold for each. Comparing endpoints: one bucket has many URLs. Requiring `node remove` for every move: two nodes whose bucket was emptied could not restart.

**Cost.** Two reads and two writes every 2 s for each node.

**Test.** `second_bucket_is_refused_and_the_previous_one_reports_its_loss_after_a_move`.
