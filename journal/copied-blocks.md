# Rewrites copy blocks, and young runs compress faster

**Problem.** During a merge of the dense tenant, compaction was 58% of the page node's samples, and zstd 69% of that.
Each rewrite decompressed and compressed every block, also those that it did not change.

## Codecs

Blocks from the runs of `bench dense --size 2GB`, each timed as the fastest of three calls, beside other load on a
32-core virtual machine. A cell is the stored share, and the microseconds to compress and to decompress one block.

| Codec | Summary, 7.2 kB a block | Merged history, 6.6 kB | Flush, 5.0 kB |
|---|---|---|---|
| zstd 1, as before | 0.311; 10.2; 3.0 | 0.482; 16.5; 2.5 | 0.529; 15.4; 2.7 |
| **zstd -1** | 0.313; 8.5; 2.6 | 0.489; 9.4; 2.1 | 0.537; 6.5; 1.7 |
| LZ4, `lz4_flex` | 0.375; 5.6; 2.1 | 0.551; 4.6; 1.2 | 0.604; 5.9; 1.7 |
| LZ4, the C library | 0.377; 3.6; 0.8 | 0.549; 4.4; 0.6 | 0.599; 3.8; 0.6 |

The plan was LZ4 for young runs. On a flush's blocks it saves 0.6 µs over zstd -1, for 12% more bytes and a new stored format,
so it was not built. Level -1 needs no format change. It stores 11% more than level 1 for [pgbench's log](log-compression.md),
so it is used only for the deltas of a run with less than a sixteenth of its epoch's bytes.

Responses to bulk reads keep zstd -1 for the same reason. Only single pages travel as LZ4, because a [value table](value-table.md)
has them in that form.

## Copying

A block used to end after the chain that filled it, so an image shared its block with the short chains before it, and changed
with them. A base that fills a block now starts one. The encoder compares each finished block with the input's block at the same
position, and copies the stored bytes if they are equal, so no plan can make it copy a wrong block.

On a dense tenant of 10 GB, in two runs that each wrote 12 kB of layers for each commit, 20% of those bytes were copied.
With only flushes and merges it was 1 to 5%: their chains interleave, and a summary replaces the image of every changed page.
The gain is therefore in the summaries of tenants that change a small part of their pages. Its CPU time was not measured apart.

Inputs are still decompressed, for their digests, and so is the output when it is read back.
