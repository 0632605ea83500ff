# `reingest` dropped intact layers whose log was damaged

**Found by** an independent model.

**How it showed.** With one damaged archive object, the command rewound the manifest and failed, and the branch did not open again.

**Cause.** Nothing verified the log first.

**Fix.** Under the hold, the command verifies and repairs every branch's log from its horizon on. If damage remains, it releases its hold and refuses.

**Rejected.** Building the new layers beside the old manifest. It would also cover damage that arises during the command, but needs a second manifest for each shard in the page node, in cleanup and in the backup.

**Cost.** The archive is read once more, also the part before `--since`, and damage there refuses the command too.

**Test.** `reingest_keeps_the_layers_if_their_log_is_damaged`.
