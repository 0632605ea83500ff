# A repeated `retention set` failed as unavailable

Found by the script of an independent model that tested the operator's tools.

**Cause.** Repair advanced the version that requests use as their precondition, so a repetition could not tell it from a later request.

**Fix.** The version's upper 32 bits count only requests. A repetition also succeeds if its key is recorded, or the record has its value.

**Test.** `repetition_succeeds_after_background_work_or_its_own_first_attempt`.
