# The nearest reachable instant was refused when it was passed back

**Found by** the fault test, at times, and then reproduced by an independent model that tested at scale.

**Symptom.** A future time was refused with the present as `nearest_reachable`. The log quorum then failed, and that instant was refused too.

**Cause.** The archive alone cannot prove that nothing was committed after its last commit.

**Fix.** Before it suggests the present, the controller stores that instant with the archived head. A restore without the
log's head reads both. Suggesting the last commit's time needs no object, but on an idle branch that is far from the nearest instant.

The first version failed as `unavailable` if it could not read that object, which broke the refusals in an outage of the store.
A controller now falls back to the instants that it has suggested itself.

**Cost.** A GET and a PUT for each refused future time, and one small object for each such branch.

**Test.** `nearest_instant_of_a_future_time_outlasts_the_log_quorum_and_the_controller`. The simulation also requests future times.
