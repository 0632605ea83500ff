# An unreadable journal block was never repaired

**Found by** an independent model that tested the log, with a library that injected `EIO`.

**Symptom.** The scrub only warned, the branch reported three copies, and after a restart the node never started.

**Cause.** Every `EIO` counted as transient.

**Fix.** A block that gives `EIO` twice, while a direct read of the control file succeeds, is returned as damaged
sectors. The existing rules then decide, so an unreadable block in unused space costs nothing. Taking every `EIO`
for damage was rejected: an outage of a shared block device would retire all three journals at once.

**Cost.** None without a read error.

**Test.** `unreadable_block_is_damage_only_on_a_working_device`. It tests the new function, so it has no failing
run. The injected error was repeated on a cluster, which got a new identity and three copies.
