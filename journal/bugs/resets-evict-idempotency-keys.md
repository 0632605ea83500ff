# Resets made a tenant forget a request early

**Found by** an independent model.

**Symptom.** After 701 calls, 690 of them resets, a repeated deletion deleted the name's next branch.

**Cause.** The list had two entries for each of 1,000 calls, and a reset takes three.

**Fix.** The list holds 3,000. The threshold from which a creation consults the purged ones stays at 2,000, because 0.2.0 has forgotten entries at that length. Dropping the entry of a reset's copy would let a late attempt create the copy again.

**Cost.** Up to 1,000 more entries in a busy tenant's record.

**Test.** `a_request_is_remembered_after_999_resets`.
