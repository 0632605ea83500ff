# A split shard's lost manifest was replaced by its parent's

**Found by** an independent model.

**How it showed.** A client connected before the scrub. The branch stayed down, although the owner's disk and the backup had the manifest.

**Cause.** An owner without a manifest adopts the one from before the split, and the scrubber accepted any that decodes.

**Fix.** An owner with a local copy adopts nothing, and the scrubber treats a manifest below the horizon as damaged.

**Cost.** None.

**Test.** `scrubber_replaces_the_manifest_that_a_shard_has_taken_from_before_its_split`.
