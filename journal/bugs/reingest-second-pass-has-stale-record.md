# A `reingest` did not verify a log that woke during its first pass

**Found by** an independent model that checked [the copies of the log](reingest-keeps-no-earlier-manifest.md).

**Symptom.** An idle branch took a commit while the command verified its log. The new objects were neither verified nor copied, so the command dropped the layers although one of them was damaged.

**Cause.** The second pass used the record from before the first. A parked log ends at that record's base, and a branch that was created meanwhile is not in it.

**Fix.** The second pass reads the record again.

**Test.** `reingest_verifies_a_log_that_wakes_during_its_first_pass`.
`reingest_repairs_a_log_object_that_is_damaged_after_its_verification` now waits for the rewind, because its repetition could repair the object before any layer was dropped.
