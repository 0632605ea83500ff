# A backup never completed after a split

**Found by** an independent model.

**How it showed.** Once cleanup had deleted layers from before a split, the copy of the split shard's manifest failed forever. A split of a tenant with 500 branches held the lag while they were copied one by one.

**Cause.** That manifest stays in the bucket, and names runs that are gone. Branches were copied in turn, and the first failure ended the attempt.

**Fix.** A manifest whose halves have manifests, in either bucket, is neither copied nor keeps runs in the backup. One listing finds the branches that have manifests, and up to 32 are copied at once, each with its own outcome.

**Rejected.** Skipping every manifest that is marked as split: a half that has never flushed still starts from it.

**Cost.** None.

**Test.** `first_copy_follows_a_split_and_a_recovery_needs_each_manifest`. The many branches were checked only with the finder's script.
