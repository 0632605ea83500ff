# One log node's clock made a relative time silently early

**Found by** an independent model that tested clock faults in three zones.

**Symptom.** The only log node that answered was 20 s behind. `restore --at now` succeeded with 7 of 30 acknowledged rows.
An expiry "in 10s" was set in the past.

**Cause.** The median of two clocks was the earlier one, and a dispute needed two log nodes. Expiries ignored disputes.

**Fix.** With fewer than two answers, the log node's and the object store's clocks must both agree with the controller's.
A relative expiry gets the same check.

**Cost.** Such a request needs an absolute time.

**Test.** `relative_time_is_refused_if_the_only_log_node_is_behind`.
