# A cut-over during a follower's start made the follower fail

**Found by** a test, and reproduced by an independent model.

**Symptom.** The cut-over succeeded, but the follower exited with "following has stopped, and the source's slot keeps its log".

**Cause.** A cut-over ends the session that holds the progress row's lock. The follower reconnected only once it had read that row.

**Fix.** Its first connection also gets three attempts. A tenant that cannot be reached at the start is still an error, 2 s later.

**Test.** `follower_reconnects_after_the_loss_of_its_first_session`.
