# A revoked token was accepted once a silent controller answered again

**Found by** an independent model that tested [tokens in an outage](tenant-token-in-outage.md).

**Symptom.** A controller lost the store and its peers. A peer was rolled back, revoked a token, and was upgraded again. Once the first controller
reached it, the token got a working URL.

**Cause.** Silence suspended the period in which all revocations are known to mark the logs, but did not end it.

**Fix.** Each ping updates that period, and silence ends it. The discovery loop alone would not do, because the store can block it.

**Cost.** In an outage, a record from before a controller's silence confirms no token.

**Test.** `cached_token_stays_refused_after_a_silent_controller_answers_again`.
