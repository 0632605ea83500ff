# Removed log nodes returned without a revocation's mark

**Found by** an independent model that tested the fences of removed log nodes, after another had suspected it by reading.

**Symptom.** Two log nodes were removed, the tokens revoked, and the two returned while the third was down. A controller without the object store then accepted a revoked token, in 3 of 5 runs.

**Cause.** A returning node compared only terms. A mark raises only the configuration's generation, so the node deleted its stored fence without applying it.

**Fix.** It also applies a later generation of the same members.

**Rejected.** Applying every later configuration. A membership change has its own order of steps.

**Test.** `missed_fence_installs_the_mark_of_a_revocation`.
