# A verification beside a purge raised the alert for damaged layers

**Found by** an independent model that tested the operator's tools.

**Symptom.** `bunting_page_layer_damage_total` rose on a healthy cluster.

**Cause.** The reader counted each missing object, before anything had checked that its branch still exists.

**Fix.** The page node counts damage when it attempts a repair or returns the error, and not for a branch that was
deleted or reassigned.

**Cost.** A standby no longer counts the damage that it leaves to the owner.

**Test.** `verify_beside_a_purge_counts_no_damage`.
