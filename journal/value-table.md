# A table from a page to its image and later deltas

**Problem.** A page cost the page node 59 to 103 µs, against a roofline of about 15 for one cached read and one send. In a profile at 2 GB, index
searches were 14% of the node's samples, zstd 12%, and reading files 10%. A [materialized page](materialized-pages.md) shortened the fold,
but only a search of the layers could prove it current. And a writer changes nearly every page that it fetches, so the next read always has newer deltas.

## Options

| Option | Verdict |
|---|---|
| A table of current images, which a change invalidates | Not built. It would miss nearly every read of a writer |
| Ingest applies each delta to the stored image | Not built. A read and a write for each of a commit's four changed pages |
| Deltas appended to the image's slot on disk | Not built. A random write for each change, and a read before it once the slot is not cached |
| A complete table of each page's chains in the runs | Not built. It spares the search but no block, and every merge rewrites it |
| Every delta in a log, with a pointer to the previous one | Not built. Its reads from the disk are serial |
| **Deltas in memory beside the entry, moved to a log when memory is full** | Chosen. An index leaf's deltas are small and stay in memory, and an entry lists its records, so they are read in parallel |

An entry is complete because of an order: an append first raises the ingested LSN and then visits the table, and a reader first reserves
its entry and then checks that the ingested log has no later change. So each version is seen by one of them.

LZ4 shrinks the benchmark's busy pages by only 10 to 30%. It stays because a page for another machine then needs no compression.

## Results

`bench dense --size 10GB --rate 15000 --restores 10 --duration 40s`, on an otherwise idle 32-core virtual machine. The versions alternated on one
tenant, and each run started with an empty table. The later runs include large compaction jobs.

| | Materialized pages | Table that admits at the first read |
|---|---|---|
| Page node, µs a commit | 303, 407, 532 | 320, 464, 492 |
| Of which channel threads | 183 in the first run | 132, 156, 203 |
| Blocks of runs for each page | 2.2, 2.8, 2.9 | 1.6, 1.9, 2.1 |
| Reads that the table answered | | 42%, 51%, 58% |
| Reads that wrote a page | 32%, 51%, 49% | 40%, 41%, 38% |
| Commit p99, s | 0.23, 0.68, 4.1 | 0.21, 3.4, 4.9 |
| Slowest restore, s | 0.26, 0.72, 0.40 | 3.1, 2.8, 0.40 |

**That version gained nothing in total.** The reading threads saved 50 µs a commit in the first pair, and the background threads spent 33 more, mostly on pages that
the run never read again. So a page now enters at its second recent read. At 2 GB with a tenth of the memory, beside other load, writes fell from 28% of
the reads to 21-22%, and hits from 69% to 67%. The table then had room for about a third of the pages. Its index leaves lose that memory: reads decoded up to 0.2 leaves each.

In both versions ingest was up to 80-320 MB behind, so the compute spilled two pages a commit, and most backlogs began with reads. The cause was [the memtable's lock](page-channels.md).
Two further stalls were found by reading the code, and their gains were not measured: a read that held the last reference to a flushed memtable freed all of it,
and reads waited while the active one's hash table grew. Sharing one view between the reads at an LSN was not measured apart either.

The final version has not run on an idle machine. `--phase warm-pages` ran three times beside other load, at load averages of 80 to 170, which also limited its rates:

| Uniformly random pages | µs of the page node a page, as calls | On channels | Most pages a second |
|---|---|---|---|
| A new tenant of 1 GB, with the default memory | 34 to 37 | 22 to 24 | 129,000 |
| 2 GB after minutes of commits, with a tenth of the memory, admission at the first read | 62 to 120 | 36 to 39 | 70,000 |
| The same tenant after more commits, final version | 87 to 296 | 68 to 78 | 75,000 |

Most of these reads are a page's first, so they follow the depth of the layers, and not the table. The target of 300,000 a second on 8 cores needs 27 µs, and is not shown.

With `--read-disk` at 2 GB, beside other load, 84% and 96% of the reads waited for the disk. The node read 154 and 67 kB for each commit, and a hit read 1.2 records instead of 1.8.

## Tests

The model test found a wrong answer in the first version: when a run's tombstones were not in memory, the search went on to the parent's table, and returned the
page without the copy's own changes.

Eleven faults were then planted, one at a time. Three at first passed every test or their own, which were then added or strengthened.

| Planted fault | Found by the model test | By a test in `values.rs` |
|---|---|---|
| No check for later changes at admission; tombstones ignored; an image ignored; a new image drops later deltas; a view of another LSN; a summary taken as proof | Yes | Yes |
| A read above the applied LSN; the table visited before the ingested LSN rises | No | Yes |
| Entries survive an overtaken standby, or too many tombstones; a second spill loses the first | No | Yes |

## What remains

- A read from the layers still costs a search and a zstd block for each chain. In a database of terabytes that is nearly every read.
- Compaction takes up to eight threads for a job whenever it starts, and 15,000 commits a second leave about that many cores. It is not paced.
- The table's file is only appended to, so each write takes new pages of the kernel's cache, and all of them reach the disk.
