# A writer remembered a disk as lost for ever

Found by an independent model that tested the log.

**Symptom.** A log node started once on an empty directory, and then on its real one. Much later the writer was paused and replaced, and
another member was rolled back. The old writer resumed, served a stale read and acknowledged a commit. The log had two committed tails.

**Cause.** A proposer only ever added to its set of lost disks. Beside a lost disk, a restarted member counts as intact, so the old writer
confirmed the rolled-back member without asking the one that knew of the new term.

**Fix.** A `WrongDisk` reply counts only for restarts that the proposer had seen before it. At each new restart, and when a lost disk answers, the
proposer forgets those replies, discards its inquiries and starts a new round, which asks every member again.

Forgetting a disk only when it answers, or when a configuration adds it again, is not enough: a paused writer can miss both.

**Cost.** One more round trip per restart beside a lost disk. If the emptied node is down by then, the restarted member waits
as it does beside any node that is down.

**Test.** The model check `keeps_one_writer_when_a_lost_disk_returns_before_a_rollback`.
