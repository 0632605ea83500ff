# A controller accepted a revoked token after its own pause

**Found by** an independent model that tested the operator's tools, as a gap in [an earlier fix](revoked-token-after-silence.md).

**Symptom.** While one controller was paused, the other was rolled back, revoked a token, and was upgraded. The first resumed in an outage
of the object store, and gave that token a working URL.

**Cause.** Only unanswered pings ended the period in which all revocations mark the logs, and a paused process sends none.

**Fix.** A rollback needs a restart. A cached record now counts only if one process of each other controller has answered before it was read,
and has answered a ping that was sent after the request arrived. No threshold for a pause is needed.

**Cost.** In an outage, a token is refused if another controller takes over a second to answer.

**Test.** `controller_that_has_missed_a_rollback_refuses_the_token_during_an_outage`.
