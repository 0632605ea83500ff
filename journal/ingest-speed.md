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
- A flush that copies a chain with no image to add, instead of decoding and encoding each version.
- Scheduling compaction by uncompressed size. Compaction is half of the CPU time. pgbench's pages compress
  19:1, so rewriting them looks cheap by stored bytes; that this is the cause is a guess.
