# A compressed compute cache

## Problem

A model gave the dense tenant 30% fewer misses with a compressed cache, 12% fewer with one that omits what shared buffers hold,
and 6% and 3% fewer at 2 TB. Compression needs an allocator for pages of any size in shared memory, and costs CPU time at
each of a commit's six or seven writes to the cache.

## The experiment

Commit a00484c2 has two switches that bound the gain without that allocator. One compresses each page with LZ4 in its own slot, and the
other adds slots beyond the budget. The cached pages averaged 5,555 bytes, so perfect packing holds 1.47 times as many. An exclusive cache
holds at most 1.25 times as many, which was measured as if it cost nothing.

`bunting bench dense --running --size 4GB --phase commits --warm-up 5s --duration 5s`, on an otherwise idle 32-core virtual machine.
Each of three clusters ran the rows in this order, with a restart of the compute host between them.

| Cache | Commits a second | CPU µs for each | Waits in series |
|---|---|---|---|
| Plain | 14,156; 14,164; 15,710 | 1,403; 1,407; 1,324 | 2.65; 2.67; 2.59 |
| Compressed, 1.47 times the slots | 14,565; 15,051; 15,627 | 1,426; 1,392; 1,378 | 2.20; 2.18; 2.26 |
| 1.25 times the slots | 13,547; 14,545; 17,572 | 1,397; 1,417; 1,232 | 2.20; 2.45; 2.27 |
| Plain again | 16,738; 17,540; 18,010 | 1,236; 1,234; 1,229 | 2.46; 2.52; 2.44 |

The runs were short, a cache this small spills at saturation, and the rate rose with the time since the load. Compression was below the mean of the two plain runs around it
three times out of three, and the bound of an exclusive cache twice.

## Decision

Neither is kept, and the switches are removed. Compression saves about 0.35 waits, and no CPU time even with perfect packing. A load that fits
its cache could only lose, so it was not measured. Writes of less than 4 kB would also make the kernel read from the disk first, once the
cache exceeds its memory. [A larger cache](cache-size.md) removes misses at no such cost.
