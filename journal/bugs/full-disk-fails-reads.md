# On a full disk, a compute with a small cache failed its reads

**Found by** an independent model that injected disk faults.

**Symptom.** Another file filled the host's disk just after a branch had woken. Every uncached read failed with `Input/output error`.

**Cause.** A cache that stops growing may still use 1,024 slots, and a slot that was never written has no disk block. A failed write of a fetched page failed the read.

**Fix.** Such a slot keeps its pages in the compute's shared memory, as a shutdown's writes already could. At most 4,096 slots do, and only a fetched page starts that.

**Rejected.** Allocating the first 1,024 slots at each start costs every compute 8 MiB, and misses the slots of pages that were only zeros. Retiring slots
without space can leave too few for a query.

**Cost.** Up to 32 MiB for a compute whose disk has refused pages, until it stops.

**Test.** `fetched_pages_take_bounded_memory_on_a_full_disk`. The reproduction failed on the release.
