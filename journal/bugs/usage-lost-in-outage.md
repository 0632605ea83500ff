# The usage of a compute that stopped in an outage was lost

**Found by** an independent model that tested the operator's tools.

**Symptom.** `tenant usage` showed nothing for the run, although its host kept running.

**Cause.** The last upload was not repeated, and a host's exit did not wait for it.

**Fix.** It is repeated every 5 s, and an exit waits up to 2 s.

**Cost.** That wait.

**Test.** `usage_of_a_stopped_compute_outlasts_failed_uploads`.
