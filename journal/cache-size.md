# The size of a compute's cache

## Problem

Every cache stopped at 8 GiB unless an operator set another budget, so a large tenant missed on a host whose disk was nearly empty.
No other change removes as many misses: on the dense tenant at 4 GB, a cache of 20% instead of 5% gave 54% more commits, and
one of 100% gave 109% more. Those caches were in the kernel's memory; a hit on a real disk costs a read.

## Options

| Option | Result |
|---|---|
| The free space divided by the number of computes | Not built. A thousand small computes would take the share of the one that needs it |
| Shares that also shrink: the host takes slots back and punches holes | Not built. It is fairer to a large tenant that starts late, but frees scattered 8 kB extents under the file's lock, while that tenant's neighbours write |
| **Growth while the cache is below twice the remaining surplus** | Chosen. It needs no list of computes, and only those that miss take space. Every cache keeps the 8 GiB that it had before |

The surplus excludes a quarter of the disk, for those 8 GiB, for temporary and spill files, and for other roles on the same disk.

**Cost.** Of two large tenants that start one after the other, the first keeps half of the disk, and the second gets a sixth.

## The hash table

Slots cost memory only once they are used, but blocks hash all over the buckets. With buckets for a whole disk, each small file of
each small tenant would touch a memory page and a page table of its own. So the buckets are sized for the database at the start, and
for at least 8 GiB as before, and there are eight slots for each.
