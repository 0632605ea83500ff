# A flood of aborts kept a sharded tenant's copy from opening

**Found by** a run at size ([dense-at-size.md](../dense-at-size.md)), and reproduced by an independent model that tested at scale.

**Symptom.** After 4 million aborted subtransactions on 64 shards, a copy opened after 28 to 37 s. With a debug build at a load average
above 100, it did not open at all.

**Cause.** The splitter has no state between batches, so it sent every abort to every shard, in case the transaction had deferred
effects. It did the same with the assignment records that PostgreSQL writes for every 64 subtransactions. Its output was over twice the
log, so ingest fell behind and the log was trimmed. The log nodes then split archived objects too slowly, and every shard read the whole archive.

**Fix.** Assignments go to shard 0. After a batch's first 64 aborts, so does each abort that drops no file and is newer than every
transaction of which all shards got a record in that batch. A shard that holds a deferred effect of a newer transaction refuses the batch, and reads the WAL itself.

**Failed attempts.** A list of the aborted IDs, compressed once and shared by all shards, left the output as large as before. That was blamed on
the list, and it was replaced. The output still did not shrink, and only then were the assignments found, at 4 bytes an abort.

**Result.** Debug builds at load averages of 100 to 125, one run each: with 4 million aborts the copy opens after 6.9 s, and failed after 38 s before.

**What remains.** The compute bounds ingest lag in bytes, at about 450 MiB for a slow page service. A restore to the present therefore takes
over a minute wherever ingest manages less than 8 MB/s, whatever the log holds. The starved debug build was that slow with 16 million aborts.

**Cost.** A page node of 5a2e65e cannot decode a batch that omits aborts. It then reads the unfiltered log until its upgrade, which
a run with that binary confirmed.

**Test.** `flood_of_aborts_costs_other_shards_little_and_still_ends_deferred_effects`.
