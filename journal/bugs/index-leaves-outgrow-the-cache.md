# Reads got more expensive during a long run

**Found by** an independent model, which saw the page node's CPU time rise by 60% in 15 minutes of the dense benchmark.

**Cause.** One part of that rise: decoded index leaves outgrew the memory cache, which also kept those of replaced runs, so reads decoded them again. In a memory
deficit, the value table also admitted pages that it could not keep. The larger part is a rise in the number of reads, and is not fixed.

**Fix.** Leaves are packed, and are evicted with their run. Admission follows the table's limit. [The measurements](../page-node-cpu.md) have each gain.

**Cost.** The first read of a newly sealed epoch decodes its leaves again, from the disk cache.

**Tests.** In `layers`: `decoded_leaf_is_compact_and_finds_keys_of_any_width`, `runs_of_a_sealed_epoch_leave_the_memory_cache` and `smaller_table_admits_only_keys_that_it_can_keep`.
