# A replica's snapshot saw a later partition with frozen rows

**Found by** an independent model that checked the replicas' snapshots. 0.2.0 has the bug too.

**Symptom.** A new table is loaded with `COPY FREEZE` and attached as a partition. An earlier snapshot on a replica sees its rows, and gets no `40001`. It showed in 3 of 3 runs.

**Cause.** `is_new_partition` exempts a table that was created after the snapshot, whose rows are normally invisible to it. Frozen rows are visible to every snapshot.

**Fix.** Such a partition is exempt only while its file is empty, as the manual said.

| Rejected | Why |
|---|---|
| Exempt only `CREATE TABLE ... PARTITION OF` | Its transaction can run `COPY FREEZE` too |
| Look for frozen pages in the visibility map | A page that had a row before the `COPY` gets no bit, and an update clears it |
| Scan the partition for a visible row | Each statement of an old snapshot would read all of it |

**Cost.** A snapshot from before a partition's creation gets `40001` once that partition has any row, unless the plan prunes it.

**Test.** `a_snapshot_sees_no_frozen_row_of_a_later_partition`.
