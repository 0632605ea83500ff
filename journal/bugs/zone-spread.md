# Logs kept two members in one zone after an outage

Found by an independent model that tested three zones of network namespaces.

**Symptom.** A zone was down for 45 s and returned. All six logs kept two members in one zone, with no pending repair. The later loss of
that zone stopped `main`, and its last 320 to 539 acknowledged commits were in no restore.

**Cause.** `choose_next_members` kept every healthy member. Zones counted only in the choice of a replacement.

**Fix.** A member that shares its zone is replaced once a node of a zone without a member accepts work. A controller runs a pass
when it becomes responsible for repair, so logs that an earlier release left in two zones move at the upgrade. Changing the topology's hash
would have done that too, but controllers of two releases would then never agree that a pass is complete.

**Cost.** A zone's return causes one more membership change for each log that left it.

**Tests.** `log_survives_the_loss_of_a_zone_after_another_has_returned`, `moves_a_member_to_a_zone_that_has_returned`, and the
simulation's seeds with zones.
