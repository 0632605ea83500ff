# Locks, subtransactions or commits after DDL stalled ingest

**Found by** an independent model that tested the limits of plain SQL, without any fault.

**Symptom.** After 20 s of `LOCK TABLE` on 128 partitions, 12 million `EXCEPTION` blocks, or 64 sessions that each created a table and
then inserted, a restore failed after 55 s. The object store grew by gigabytes.

**Cause.** Layers stored a key's whole value after each 256 deltas. That suits a page. One key held every lock and subtransaction
assignment, another every action entry of an hour, and for such a growing value the rule is quadratic. A test of each kind of record
showed the same for rewrite mappings, for a bucket of the relation directory, and for the summaries of one second. The ingest
checkpoint, which each append encodes, also grew with every subtransaction that changed a catalog.

**Fix.** [Deltas pay for images](../amortized-images.md), for every key and with no change of format. From format version 4 on, locks and
assignments are in keys of 64 transaction IDs, and action entries in keys of a minute. The checkpoint keeps at most 16,384 subtransactions.

**Result.** The four reproductions and their controls hold on a debug build. Release 5115433b was stalled with 2 million subtransactions
and 25 s of locks: its restore failed, with 2,305 MiB stored. This build then started on that data. A copy answered 6.2 s after the start, the
store grew by 9 MiB, and `verify` found no problem (one run, on four cores of a busy machine).

**Cost.** A commit with DDL stores its entry twice. A history query reads 60 more keys for each hour that it searches.

**Tests.** `linear_cost.rs` and `running_state.rs` in `pg-ingest`. All nine of the first fail on the earlier code.
