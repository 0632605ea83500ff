# Nodes refused their own intact bucket

Found by an independent model that tested [the check for backups](backup-beside-newer-disks.md), which had caused it.

**How it showed.** The store's URL served an older cluster's bucket for 7 s. At their next start, the nodes called their own bucket an outdated copy, and advised
emptying every data directory. A node that joined a younger cluster refused that bucket too. One flipped bit in the object stopped every start.

**Cause.** A node recorded any higher heartbeat that its URL served, whichever cluster had written it. A decoding error counted as a refusal.

**Fix.** The object and the file key the counter by the store's ID, under a new magic number. One that cannot be decoded, as in the earlier format, is no evidence
and is replaced. The message says to keep the data directory.

**Rejected.** Reading the store's ID before each heartbeat: the bucket can change between the two requests.

**Limit.** A copy has the ID of its original. A node that has used a copy with a higher counter refuses the original, which lacks what the node uploaded meanwhile.

**Test.** `foreign_or_damaged_heartbeat_does_not_outdate_a_bucket`.
