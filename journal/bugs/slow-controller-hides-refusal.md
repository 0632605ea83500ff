# A slow controller turned a restore's refusal into `unavailable`

**Found by** the fault test, on an overloaded machine.

**Symptom.** With no fault, a restore to an instant outside the window failed as `unavailable`, without `nearest_reachable`.

**Cause.** A restore leaves a controller that is silent for 400 ms. The command line dropped that attempt, so it could not exclude that the attempt still succeeds.

**Fix.** It keeps the attempt. If the other controller refuses, it waits up to 5 s for the first one's answer.

**Cost.** A refusal takes 5 s longer if a controller pauses just after it was chosen.

**Test.** `restore_is_refused_although_the_first_controller_is_slow`.
