# A paused controller kept its locks on production

**Found by** independent models that tested the undo and three zones.

**Symptom.** While a controller was paused in an undo or a promotion, the application's statements waited for its locks, or the promoted branch stayed closed.

**Cause.** Only a closed socket ended a service session, and a paused process closes none.

**Fix.** The compute host pings the session's controller, and ends the session after five missed pings. An idle timeout was rejected, because it aborts an undo that is only slow.

**Cost.** One ping a second for each such session. An undo fails, with no change, if its controller pauses for 5 s.

**Test.** `paused_controller_loses_the_locks_of_its_undo`.
