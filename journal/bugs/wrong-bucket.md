# A node accepted a backup of its bucket, or another cluster's

**Found by** an independent model that tested the operator's tools.

**Symptom.** A log node that restarted with a backup's endpoint archived there, which left a gap in the real archive.
A controller with an empty data directory and another cluster's bucket purged that cluster's tenant.

**Cause.** The only evidence was a static ID. A copy has it too, and a node without a stored ID accepted any.

**Fix.** Two more checks precede the first write:

- A verified node stores a hash of the cluster secret under `claims/`. A node without a stored ID waits while only
  other claims exist. It does not exit, because after a change of the secret another node adds the claim.
- A node with a new location asks the registered nodes for theirs. If the text differs, the peer writes an object
  with a random name, and the node exits if its store lacks it. Only a controller, or a node without a stored ID,
  goes ahead when no peer answers, and it keeps asking.

A node with unchanged flags now reads the ID again too, and a log node uploads nothing before that. One whose new
flags name a missing or forbidden bucket exits; it used to wait, and keep its shards.

**Not closed.** A controller that is pointed at a backup while every other node is down cannot be told from a
recovery. It exits when a node on the original answers, unless one on the backup has answered first.

**Cost.** A first start takes three more round trips to the store. A move to a copy needs every node stopped. A recovery
with a new secret and no data directory needs `claims/` deleted.

**Test.** `node_refuses_a_backup_and_the_bucket_of_another_secret`.
