# An undo took a 32-bit `xmin` for a version's age

**Found by.** An independent model that ran undos across skips of 3 billion transaction IDs.

**Symptom.** A deleted card returned to a new user who had taken its owner's login, and a new account's payment passed to the
restored account, both without a conflict. In the other direction, the undo of a fresh `DROP TABLE` was refused because of one frozen row.

**Cause.** The checks of foreign keys skip a version that had committed before the step. They read its `xmin` as the nearest ID
around the step's snapshot. A write 2^31 IDs later looked older, and a frozen row, which keeps its `xmin`, looked newer.

**Fix.** An `xmin` proves an age only if no ID from the snapshot to the head has its 32 bits. The other current rows go to the checks by lineage, which
existed. A restored child is older than its own step, and older than an earlier step if no commit in between added a version at its position.

| Option | Verdict |
|---|---|
| Take the latest ID with those bits | Every frozen row whose bits have recurred is then a false conflict: 0.2% of the rows after ten minutes at 15,000 commits a second (computed) |
| Look for the same `ctid` and `xmin` in the snapshot | No log is read, but a reused position with a recurring ID counts as older |
| Ask the log whether a transaction with those bits wrote the table | Safe, but on a busy table many do |
| Positions in the log, only where the `xmin` proves nothing | Chosen |

A script had the proven IDs as constants, and a child that was written before it ran could get one of them. From 2^31 IDs on it has
their positions too, and every script expires after 2^31 transactions.

**Cost.** Nothing before the first wraparound, apart from a few queries. Afterwards, the rows whose bits have recurred need the log of their table. Not measured.

**The second pass of the scenarios** failed once, with a commit that seemed 2^32 IDs older. Two skips lay in one segment of the change index, whose IDs are offsets of 32 bits.
No real log has 2^31 IDs in 256 KiB, so each skip pads the log.

**Tests.** `counters::a_frozen_xmin_tells_no_age`, and every scenario again under `wraparound::`.
