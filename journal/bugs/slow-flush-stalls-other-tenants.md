# One tenant's slow flushes stopped another's ingest

**Found by** an independent model, with the [stalled ingest](growing-values-stall-ingest.md) on four branches of one tenant.

**Symptom.** A restore of another tenant on that page node failed after 55 s.

**Cause.** Two resources had no share for a tenant. Flush threads were one queue, in which each branch can have eight batches. And
once the memtables exceeded their budget, every append waited, although only the slow tenant's flushes could free it.

**Fix.** Two flush threads and two compaction threads are reserved, of which a tenant uses at most one. A tenant with at most an eighth
of the memtables' budget appends beyond it, up to 125% in all. One that has waited 100 ms flushes its own memtables, and so becomes such a tenant.

**Rejected.** A limit of all threads but one for each tenant would halve a lone tenant's flushes on four cores. A lower budget for the largest tenant would
slow a lone tenant too. A thread for every tenant has no bound on memory.

**Cost.** Several tenants together can use one thread more than before in each pool, and the memtables up to 5% more of the node's budget.

**What remains.** Two tenants whose flushes never end hold both reserved threads. Compaction's job slots are still one queue.

**Test.** `tenant_ingests_while_the_flushes_of_another_hold_the_threads_and_the_write_buffer`, which times out on the earlier code.
