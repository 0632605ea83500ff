# A slow upload of log cancelled every promotion

**Found by** an independent model that tested [the upload before the exchange](promotion-log-lost-after-exchange.md), which caused it.

**Symptom.** With 2.5 s for each PUT of log and a client that reconnected, a promotion ended the sessions three times, and failed.

**Cause.** A client's lookup presumes a promotion dead 2 s after its fence, and reopens the branch. The upload now lay within those 2 s.

**Fix.** The lookup first waits for the upload of its branch's log itself, or for the exchange if that comes sooner.

**Failed attempt.** Waiting for both closed branches. Another independent model showed that production then stayed closed for as long as the copy's compute needed to stop,
40 to 92 s beside an uninterruptible query (`replaced_branch_reopens_while_the_promoted_compute_is_slow_to_stop`).

**Rejected.** Adding the upload's timeout to the 2 s would close the branches for 10 s after every interrupted promotion.

**Cost.** After an interrupted promotion, clients wait 0.5 s and one upload longer, which is 8 s while the log cannot be archived.

**Test.** `reconnecting_client_does_not_cancel_a_promotion_during_a_slow_log_upload`.
