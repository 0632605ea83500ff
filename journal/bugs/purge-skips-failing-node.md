# A purge skipped a node that failed during its first pass

**Found by** an independent model that tested the core.

**Symptom.** A compute host paused for 4 s after `tenant delete --purge`. The purge completed, and the host kept the
saved states of most tenants.

**Cause.** "Every node is up" came from one reading of the topology, and the nodes to call from later ones.

**Fix.** A pass uses one reading, so the call to such a node fails and the pass is repeated.

**Cost.** None.

**Test.** `purge_erases_the_saved_states_of_a_host_that_pauses_during_its_first_pass`.
