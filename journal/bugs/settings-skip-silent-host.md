# `tenant set` succeeded without reaching a running compute

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a pause of its host during the command, a compute kept its previous log rate.

**Cause.** A host that did not answer counted as having no compute.

**Fix.** The command updates each live branch on its host, or moves and fences it if that host is down, as a password rotation does.

**Cost.** One call for each live branch. The command fails as `unavailable` if a branch can be neither reached nor moved.

**Test.** `paused_compute_host_fails_an_undo_and_a_change_of_settings`.
