# A future instant was restored

**Found by** an independent model that tested the log.

**Symptom.** A controller and one log node were 10 minutes ahead while another log node was down. A restore to a future instant
succeeded, and later restores to that instant reused its cut.

**Cause.** One agreeing log node confirmed the controller's clock, and so did the absence of any answer.

**Fix.** The head is used for a time only after two log nodes of that branch have shown that the request's time is past.
An archived instant needs no clock. While the answering log nodes disagree, a relative time is refused:
taking their earliest clock would instead move "5 seconds ago" back by a slow node's error.

A cut that is already stored cannot be told from a right one, because a commit can reach the log long after its timestamp.
A restore to one microsecond later avoids it.

**Cost.** One more round trip to the log nodes for a restore of an unarchived instant. With one log node down and another's clock wrong, only archived instants are restored.

**Test.** `one_log_node_does_not_confirm_a_wrong_clock`. The simulation also gives controllers a wrong clock.
