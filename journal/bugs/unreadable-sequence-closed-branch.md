# A superuser's locked sequence kept a promoted branch closed

**Found by.** The model that moved a promotion's reads before the exchange of the names.

**Symptom.** The names were exchanged, and the promoted branch admitted no client.

**Cause.** The reads before the exchange skip a locked sequence, so they missed that no tenant role could read it.
The read after the exchange then failed at every attempt.

**Fix.** Before the exchange, the privileges in the catalog decide, which needs no lock. After it, an unreadable
sequence is treated as dropped, so the replaced branch's values come from its history.

**Cost.** An unreadable sequence that a superuser creates on the copy during the promotion is not advanced.

**Test.** `sequences::a_locked_unreadable_sequence_does_not_leave_a_promotion_pending`. No test creates a sequence
between the two reads.
