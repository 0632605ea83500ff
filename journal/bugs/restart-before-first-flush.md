# A page node that restarted in an outage could not serve a branch before its first flush

**Found by** an independent model that tested faults across zones.

**Symptom.** A copy in its first five minutes failed after 60 s, while its flushed parent committed in 1 s.

**Cause.** The node kept a local copy of each manifest, but no record that a branch had none.

**Fix.** The local file records the absence, with the assignment generation. A handle that opens from it asks the store
until that answers, and is fenced if a manifest exists. An earlier release ignores the record.

**Cost.** One small local write when a branch without a manifest is opened; not measured.

**Test.** `branch_without_a_manifest_opens_in_an_outage_and_is_fenced_if_one_exists`.
