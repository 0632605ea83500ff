# A log without a quorum froze the time of the whole backup

**Found by** an independent model.

**How it showed.** After two lost log disks and the documented repair, the lag kept growing, and another tenant's reingest waited.

**Cause.** The backup awaited the third member's tail, which no election can decide.

**Fix.** If most of a log's disks are destroyed, or their nodes are registered with others, the log ends with its archive, and its manifests do not wait for more. The backup's time then says nothing about that tail, so a recovery starts the branch's lost interval at its last commit.

**Rejected.** A timeout: a partition would then look like a complete backup. The cluster record's destroyed disks alone were the first attempt: the test showed that a replaced disk is listed only later.

**Cost.** None.

**Test.** `time_advances_beside_a_tail_that_has_lost_its_quorum`.
