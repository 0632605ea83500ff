# An idle branch's manifest could not be repaired after a reingest

**Found by** the model that wrote the scrubber.

**How it showed.** It was a known issue: a copy of an earlier assignment was never used in a tenant that had been reingested.

**Cause.** Nothing told whether that copy precedes the rewind.

**Fix.** A rewind records the assignment up to which copies are suspect.

**Rejected.** The copy's modification time, which a local disk and the backup do not share with the rewind.

**Cost.** [During a reingest](manifest-of-held-tenant-not-repaired.md), and after a reingest before format version 4, only a copy of the current assignment is used.

**Test.** `scrubber_repairs_the_manifest_of_an_idle_branch_of_a_reingested_tenant`, which was an expected failure.
