# The dense tenant's peer

## Problem

`bench dense` had no peer, so its commit rate had nothing to be compared with. The peer of the other scenarios takes no
checkpoint and has all of its data in memory, which hides what a large tenant costs stock PostgreSQL: after each checkpoint,
the first change of every page logs that page.

## Decision

- **Durability:** two standbys, of which one must have flushed the commit.
- **Memory:** the peer's shared buffers are the compute's cache and shared buffers together. One large buffer pool is its best use
  of those bytes. Both systems have the machine's kernel cache behind that, so a miss costs the peer a system call, and Bunting
  a round trip. With `--read-disk`, both lose that kernel cache.
- **Checkpoints:** one for each `--duration`, and at least 30 s apart. The load starts right after one, so the measured time covers one
  interval. A longer run is kinder to the peer, and a figure must state its duration.

## Options for the memory limit

| Option | Why not |
|---|---|
| A control group around the primary | It needs root. It would also compare a peer that reads its disk with a page node that the kernel caches |
| Direct I/O | PostgreSQL 15 has none |
| **`posix_fadvise(DONTNEED)` on the files, four times a second** | Chosen. It treats both systems alike, and needs no privilege. `disk_read_kb_per_txn` shows that it works |

## Not measured

The peer's settings are chosen by reasoning. Two runs at 4 GB, to compare LZ4 with uncompressed full-page images, gave no figure within their limit
of 90 s. Loading the peer took about 25 s for each GB, beside other load.
