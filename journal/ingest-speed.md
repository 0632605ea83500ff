# Ingest speed

The targets were 400 MB/s for one branch, and 100 MB/s per core on small records. The first was reached on
the ledger workload, and the second was missed. `docs/performance/ingest.md` has the current figures.

## Method

No compute writes 400 MB/s, so `bunting bench ingest` measures a paused page node as it catches up. For
profiles, a program outside the repository replayed recorded WAL into an in-memory object store: 427 MB of
tpcb-like transactions and 937 MB of ledger-like ones. It ran on a shared, loaded machine, so only the
larger differences below mean anything.

## Each change by itself

Three alternating runs each, until the last record was ingested. Each row includes those above it.

| Change | tpcb-like, MB/s | tpcb-like, MB per CPU second | Ledger, MB/s |
|---|---|---|---|
| Start | 142, 154, 167 | 30, 35, 40 | 356, 403, 459 |
| Contiguous versions in the memtable | 142, 153, 156 | 41, 44, 46 | 417, 423, 516 |
| Reserved batches, and varints without `memcpy` | 150, 155, 161 | 43, 43, 48 | 482, 484, 572 |
| Translation overlaps appends across log chunks | 201, 221, 227 | 45, 47, 50 | 486, 637, 783 |

**Contiguous versions.** The memtable kept values in an arena, with a 24-byte index entry for each. That is
as large as a small delta, and a flush gathered each key's versions one cache miss at a time. Now a key's
versions are stored in their final encoding, in fragments of at most 1 kB. Flush fell from 20% to 15% of
the profile. Insertion did not get cheaper: it still misses the cache in the hash table and in the fragment.
With one buffer for each key, every image of a hot page would have had to move all of that page's later
versions. Small fragments bound that.

**Reserved batches and varints.** `memmove` fell from 6.8% to 2.3% of the profile, but about half of that
reappeared in the serializer and in page faults. On small records the gain is within the noise.

**Overlap.** The ingester already translated one batch while it appended the previous one, but only within
one log chunk, and a chunk was about one batch. It now takes the chunks that have already arrived.

## On the cluster

Alternating runs of the benchmark on an idle 32-core virtual machine. Changes to other crates also lie
between the two commits.

| Figure | Before (1b3d8e7) | After (267829a) |
|---|---|---|
| Ledger, MB/s | 288, 356, 375 | 393, 444, 476 |
| Ledger, MB per CPU second | 61, 75, 77 | 74, 85, 90 |
| Small records, MB/s | 76, 84, 97 | 91, 92, 102 |
| Small records, MB per CPU second | 27, 52, 57 | 58, 61, 61 |

The host delayed the virtual CPUs most during the first run of each commit, which is the lowest ledger figure.

## Wrong guesses

- **The CRC library is slow.** Checksums were 7% of the profile. By itself `crc32c` takes 15 ns for 70 bytes
  and runs at 19 GB/s on 32 kB; `crc-fast` takes 9 ns and runs at 40 GB/s. That is far less than the profile
  showed, so the time is mostly the first touch of the bytes. The library stayed.
- **Redo is the cost.** Applying deltas for the images of hot pages is about 1% of the profile.

## Not tried

- Decoding and compiling records on several threads. It would raise the rate of one branch on small records,
  but not the rate per core.

## Second pass

### Roofline

100 MB/s of 62-byte records leaves 620 ns for each. Estimated floors: 60 ns to decompress the archive,
30 ns to verify and parse, 50 ns to compile, 50 ns of cache misses in the memtable, 80 ns to compress
the flush, and 130 ns for each merge with its verification. That is 400 ns with one merge, or 155 MB/s.
The replay takes 1,000 ns on the loaded machine.

### Each change by itself

The replay program ingested 346 MB of tpcb-like log after pgbench's load, at a load average of about 100
and without hardware counters. All variants ran at the same time, five times. Figures are MB per CPU second
until compaction had ended, as median (range). Each row includes those above it. Identical binaries
differed by up to 10% in shorter replays, so only the first change is beyond doubt.

| Change | tpcb-like | Kept |
|---|---|---|
| Start | 33 (31–33) | |
| Plan compaction by uncompressed size | 58 (55–61) | Yes |
| `crc-fast` for layers and WAL records | 60 (58–62) | Yes |
| Inlined varints in chains | 61 (56–64) | Yes |
| Look up 256 keys ahead, to overlap the memtable's cache misses (1359ee9) | 59 (57–61) | No |
| Skip other shards' blocks, which cannot matter with one shard | 59 (59–61) | Yes |
| Visit each record in place instead of returning it | 60 (59–64) | Yes |
| Copy a chain that needs no image | 66 (60–67) | Yes |
| An image after 1,024 deltas instead of 256 (cab53d9) | 67 (63–70) | No: it also weakens the bound on reads |

Reusing batches and parsing block references in place gave 57 and 58 against 57, and were not committed.
Confined to one core, the replay reached 61–73, and 78–94 until the last flush.

**The guess about compaction was right.** pgbench's load left a run of 34 MB that held 658 MB. It counted
as the size of a flush, so five flushes caused a rewrite of 883 MB. A summary now also waits until the
history is as large, uncompressed, as the summaries that it absorbs; the replay is too short to show that.

**The CRC library was slow after all**, on chains of one page: 5.9% of the first profile.

### On the cluster

Alternating runs, at load averages of 26 to 64.

| Change | Ledger without, MB/s | With |
|---|---|---|
| 16 parallel uploads instead of 4, for objects that are in memory | 218, 409, 423 | 374, 400, 452 |
| An archive window of 192 MiB instead of 96, of which only the first 32 MiB are decoded | 344, 424 | 422, 437, 499 |

The ranges overlap. Both changes remove a computed limit, since one request transfers 100 MB/s. In a sampled
run of 3.2 s, the first reads took about 0.35 s and the last uploads 0.65 s.

**Short cluster runs do not show the replay's gain on small records.** In two alternating pairs, at load averages
of 29 to 160, the code from before this pass reached 48 and 51 MB per CPU second after compaction, and the
new code 31 and 29. On the ledger it was 55 and 52 against 72 and 81. The likely cause is which merge falls
into the measured seconds: the new planner leaves five runs of the load unmerged, and compaction was 25–32% of
its profiles, while the old code's CPU time did not rise after its last flush. A run of the old code that did
meet a merge, with 17 MB of log, gave 4.8. With 800 MB (`--duration 100s`), which spans several merges, one
concurrent pair gave 32 for the old code and 40 for the new, but 113 and 83 MB/s of wall time.

The small-record load now runs in a procedure, at 20,000 transactions a second instead of pgbench's 4,500.

### Shards

The first benchmark timed the load itself, so the compute's 95 MB/s was the limit. On separate machines it
was the compute host's tunnel: 63–73 MB/s for 1 to 8 shards. A backlog needs the controllers paused too,
because they move a paused node's shard within two seconds.

Not compiling other shards' blocks took shard 0 of 4 from 222 to 247 MB per CPU second in a replay of
inserts, and shard 1 from 272 to 278. Compilation was a smaller part than guessed: parsing and the checksum
are a third of a shard's time. The checksum stays, because a damaged block number would make the owner skip
its record. In one profile on the cluster, 39% was the kernel zeroing pages as the heap grew; with three
times the backlog, four shards reached 213 MB/s instead of 145–159.

Near-linear scaling needs the log to be split once, by the sender or by shard 0. That is not built.

## Third pass

A replay of 434 MB of tpcb-like log after a load of 5 million accounts, on a shared machine without hardware
counters. Variants ran at the same time. Totals vary by 10%, so each attempt was also judged by the sampled
CPU time of the code that it changes, in two runs. The start took 8.7 s:

| Part | CPU seconds |
|---|---|
| zstd, for flushes, merges and their verification | 2.7 |
| Translation, images of hot pages, and freeing memtables | 2.7 |
| Memtable insertion | 1.0 |
| The rest of compaction, and of flushes | 0.8, 0.6 |
| Kernel | 1.0 |

| Attempt | MB per CPU second, after compaction | Its own effect | Kept |
|---|---|---|---|
| Start | 48, 49, 49, 50, 52 | | |
| One code generation unit for each ingest crate | 49, 49, 49, 51, 52 | Translation 2.7 to 2.4 s | Yes. The rows below include it |
| First fragments of 256 bytes instead of 64 | 49, 50, 53, 53, 54 | Insertion 1.0 to 0.9 s | No: memtables fill sooner, which left 6 runs instead of 4 |
| Insertion in three passes, with values outside the hash table (d6eb06f) | 45, 48, 50, 52, 54 | Insertion 1.0 to 1.2 s | No |

In a later set, zstd level 1 gave 54, 55 and 59. A minimum match of 7 bytes gave 54, 58 and 64, with 0.8% more
stored bytes, and level −1 gave 57, 59 and 65, with 11% more. Neither was kept: the ranges overlap, and stored
bytes have no slack.

Half of insertion's samples are on four loads that miss the cache, so overlapping them looked promising for a
second time. It lost again.

On the cluster, alternating runs on an idle machine gave 39, 43 and 47 MB per CPU second before this pass,
and 42, 46 and 46 after it. **The target stays missed.** 100 MB per CPU second allows 4.3 s for this log. zstd
takes 2.7 s of that without the archive's decompression, which the replay omits, so no local change can reach
it. It needs fewer passes through zstd: merges that copy compressed blocks, or a cheaper codec for young runs.
Both change the layer format.
