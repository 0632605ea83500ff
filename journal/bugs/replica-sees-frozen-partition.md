# A replica's snapshot sees a later partition with frozen rows (open)

**Found by** an independent model that checked the replicas' snapshots. 0.2.0 has the bug too.

**Symptom.** A new table is loaded with `COPY FREEZE` and attached as a partition. An earlier snapshot on a replica sees its rows, and gets no `40001`. It showed in 3 of 3 runs.

**Cause.** `is_new_partition` exempts a table that was created after the snapshot, whose rows are normally invisible to it. Frozen rows are visible to every snapshot.

**Not fixed,** and without a test yet.
