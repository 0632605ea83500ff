# Restore latency and cold reads

## Problem

The target is a first correct result within 250 ms of a restore request (2 s with empty caches), and
a scan of the copy at 400 MB/s. An object-store request takes 20 ms at the median and 100 ms at p99,
so the budget is counted in sequential requests. `docs/performance/restore.md` has the roofline.

The first measurement of the whole path already met the restore targets at a small size: 149 ms warm
and 776 ms cold. The scan ran at 114 MB/s. Later runs showed three more gaps: index scans of a cold
copy, the source's commits during a burst, and the ratio between small and large databases.

Figures marked (shared) come from a 32-core virtual machine at a load average of 50 to 100, with a
410 MB table and 12 restores per variant, each variant differing from the others by one switch.
Times that depend on the object store repeat well there; those that depend on the CPU vary by 2×.
Figures marked (quiet) come from an otherwise idle machine of the same size, one run each.

## Attempts, each with its own gain

| Change | Without | With | Kept |
|---|---|---|---|
| Fetch a start's 230 catalog pages in one request | 47 serial misses before the server was ready; connecting to a warm copy took 115 ms (shared) | 68 ms (shared) | Yes |
| Write adjacent pages to the compute's cache file together | 3.6 s of compute-host CPU time per GB scanned (shared) | 1.2 s (shared) | Yes |
| Prefetch the roots of the 32 largest relations once the cut is estimated | First query on a cold copy 170 ms, restore p50 597 ms (shared) | 58 ms and 490 ms (shared) | Yes |
| Download a whole object at its third recent miss | Index scan of a cold copy at 138 rows/s (shared) | 1,354 to 2,125 rows/s (shared) | Yes |
| Prefetch the boot state and the catalogs once the cut is estimated | Cold restore p50 513 ms (shared) | 490 ms (shared), which is within the noise | Yes: it runs during the catalog write, and at worst repeats the compute's own reads |
| Start at most four new copies at once | Commit p99 in a burst of 50: 205 ms; restore p99 462 ms (quiet) | 11.6 ms; 789 ms (quiet) | Yes |
| Start at most two | See the row above | Commit p99 9.4 to 15.7 ms; restore p99 1.6 to 3.5 s (quiet) | No: no better for commits |
| One worker thread for client commands | 20 ms of CPU time per command (shared) | 9 ms (shared) | Yes |
| Keep a scan's blocks out of the memory cache | Zeroing new memory was 10% of the page node's CPU time in a scan | Not measured separately | Yes |
| At most four restore prefetches at once; compaction at nice +10; fair shares | | Not measured separately | Yes |

The whole-object download has a cost: a cold restore makes 77 requests instead of 41 and is no
faster for it (490 ms against 465 ms, shared). A miss costs 25 ms, in which parallel requests
transfer more than the 16 MiB of an object, so the third miss is about the break-even point.

## Wrong guesses

- **The scan waits for the object store.** It waited for the inode lock of the compute's cache file.
  Eight host threads wrote one page per call, and PostgreSQL's processes wrote hint bits to the same
  file; spinning on that lock was 18% of all samples.
- **The catalogs cost many round trips when cold.** Unchanged catalog pages come from the template in
  the page node's memory, and the changed ones are adjacent in key order, so they share one or two
  chunks per run. What they cost was 47 local round trips.
- **Fewer concurrent starts protect the commits further.** Going from four to two made no consistent difference.
  What remained was a stall of 15 to 25 ms, and it went away when the benchmark stopped starting 50
  client processes on the server's machine at once: through the API, commit p99 in a burst was
  7.1 ms against 5.7 ms without restores (quiet). The bound on restore prefetches arrived in the same
  commit, so the two are not separated.
- **A point read pays for needless thread switches.** It makes two in the compute host and one in the
  page node, which is the minimum for this structure.

## Polling for a point read

Polling with `sched_yield` in place of a sleep was tried through temporary switches. Median of 2,000 reads in
milliseconds, two runs each, at a load average of 77 to 90 (shared):

| No polling | The backend polls for 0.4 ms | The compute host also polls for 0.3 ms |
|---|---|---|
| 0.22, 0.30 | 0.29, 0.40 | 0.55, 1.03 |

Neither was kept. They lose on a busy host. On an idle one they were not measured, and by the estimate below
both together would reach 0.34 ms, not 0.3. In a profile of the page node and the compute host, context
switches and wakes were 26% of the samples and zeroing new memory 16%; no function of ours exceeded 1%.

## Not done

- **Point reads.** A query on a cached page takes 0.16 ms on the quiet machine and 0.05 ms on the
  loaded one, where no core sleeps. Waking an idle virtual CPU thus costs about 0.055 ms, and a miss
  adds four such wakes. Spinning in the backend would remove one and take CPU time from commits.
  Letting backends call the page node directly would remove two, and would put a network client and
  the cluster's credentials into the tenant's process.
- **Prepared directories and postmasters.** A wake takes 74 ms, inside its target. On ext4 without a
  journal, creating a file scans recently deleted inodes, which was about 10% of the samples of a
  wake after many deletions. That may explain one burst in which starts took 140 ms instead of 65 ms.

## Other decisions

- **Fair shares count pages in flight, not CPU time.** A global queue with a fixed number of slots
  would let one tenant's reads, stalled on the object store, block another's cached reads. Scaling
  each read's cost by the number of reading tenants needs no shared slots.
- **The read limit is enforced by the page node.** It was first in the compute host, per compute, so
  ten branches got ten times the limit.
- **A request's time comes from the log nodes.** The fault test showed a controller with a clock 25 s
  ahead restoring an instant 10 s in the future. One ping per request now confirms the clock.
- **The 2 TB database is made from generated WAL.** PostgreSQL would have to write 268 million pages
  through its buffers. The benchmark instead becomes the branch's log writer and appends one insert
  record per page, which passes through the log nodes, the archive, ingest and compaction in about
  three minutes.

## Four requests in series

Later features had put two more requests to the object store before a restore's two: the read of its preconditions, which the compute's
start also waited for, and the audit record before the catalog write. A restore took 150 to 200 ms, against a target of 100.

| Change | Expected gain, from the store's profile |
|---|---|
| The first attempt carries the controller's cached preconditions, while the current ones are read | 25 ms of the request and of the compute's start |
| The audit record is uploaded three times at once | 12 ms of the request |
| A new copy fetches the catalogs of statements while PostgreSQL starts | Some serial misses of the first query |

Two alternating runs of 40 restores, with `bench dense --size 300MB --clients 16 --rate 1000 --duration 14s --phase commits`, beside
other load at a load average of about 80. The later build also has the direct page channel, so the query's gain is not these changes' alone.

| ms | Before | After |
|---|---|---|
| Mean of the request | 129, 135 | 92, 91 |
| Mean of the connection | 29, 60 | 43, 32 |
| Mean of the first query | 39, 75 | 24, 23 |
| p50 | 196, 270 | 154, 137 |
| p99 | 320, 393 | 216, 246 |

At 2 GB with 15,000 commits a second offered, of which that machine reached 11,600, one run had a p50 of 203 ms and a p99 of 313. The request took
97 ms, the connection 40 and the first query 73.

**The median still misses its target, and it has not been measured on an idle machine.** Two chains of about 70 ms each now run side by side,
and a login and the query follow. One is the client's start, the audit record or the log's upload, and the catalog write. The other is the
compute's start. In a profile of ten restores, a postmaster spent about 17 ms of CPU time on its shared memory, two thirds of that in page faults,
over 8 ms in the dynamic linker, and 3 ms in OpenSSL. The host's first session took 10 ms.

| Option | Why not |
|---|---|
| Cached preconditions, read again after a refusal | A delayed restore could then apply to a branch that was promoted after the command began |
| Two catalog writes at once | The loser's refusal can arrive first and cost a read, and S3 answers concurrent conditional writes with 409 |
| A spare postmaster that waits after creating its shared memory | Not built. It would save about 30 ms of one chain, but its settings, its cache's geometry and its control file belong to one branch |
