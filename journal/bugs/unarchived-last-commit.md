# The last commits before a compute host's crash stayed unarchived

Found by an independent model that tested the core on three zones.

**Symptom.** A host was killed just after a commit, and nobody used the branch. The commit was not in the archive 70 s later, so the
recovery after two lost log disks lacked it.

**Cause.** A writer announces its commit position up to 40 ms late. Members archive only what they know to be committed, and only the next writer or a
restore decided the tail.

**Fix.** A member whose undecided tail stands still for 5 to 10 s reaches the head as a controller does. It campaigns only
after a fence, whose generation is known to be published. A controller
would have had to query every branch of a failed host; a log node knows which logs need it.

**Cost.** One scan of the active logs every 5 s.

**Test.** `last_commit_of_a_writer_that_has_died_is_archived`.
