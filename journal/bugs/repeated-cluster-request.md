# A command's repetition overwrote a later retention window

**Found by** an independent model that tested the fixes of late requests.

**How it showed.** `retention set 1h --confirm` was applied and its response lost. An operator set 7d, and the command's next
attempt set 1h again. Draining and removing a node share that code.

**Cause.** After a refusal for an outdated cluster version, the client read the new version and tried again, although its own
unanswered attempt may have advanced the version.

**Fix.** It does so only if every attempt was answered.

**Cost.** Such a command now fails as `unavailable` after a lost response, even if it was applied.

**Test.** `repetition_after_a_lost_response_keeps_a_later_retention`.
