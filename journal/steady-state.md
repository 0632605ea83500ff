# The dense tenant's steady state

**Question for a separate machine.** Does the dense tenant hold 15,000 commits a second for 30 minutes, and if not, which job or resource falls behind first?
That rate takes about 20 idle cores for the whole run, so one machine with 32 cores is the smallest that answers it. The last such run recorded no manifests.

## What fell behind

Commit 78fcbbe3 without LTO, on a virtual machine with 32 cores, 62 GiB of memory and 24 GB of free disk, with the object store in memory. A script decoded the manifest every second.

```sh
bunting up --detach --retention 2m
bunting bench dense --running --size 6GB --phase commits --rate 15000 --warm-up 20s --duration 30m --restores 200
```

The run was stopped after 12 minutes of commits, when the store reached that machine's 32 GiB. Times include 70 s of load and warm-up.

| Second | Job | Effect |
|---|---|---|
| 250 to 350 | A merge of the whole epoch writes 6.0 GB | Its output takes a third of the value table's space. Reads from the layers double |
| 350 to 415 | A summary of 3.2 GB, which had waited for that merge, replaces its output | |
| 415 to 495 | The horizon passes through the merged run, and verifies all of it at each step | Two steps in 80 s |
| 495 to 565 | Thinning for the pins of deleted copies writes 5 GB, and frees less than 2 | The horizon stands still. The output counts as protected, although no current page is read from it |
| 590 to 790 | One cleanup runs an expiry, and then thins for 90 s | The horizon stands still, and with it the purges that would remove the pins. The value table falls from 2.8 GB to 0.1, and the page node takes 10 cores |

The store then had 27 GB of layers, of which the manifest named 20. A deletion waited for every job that had started before it, whichever runs that job used.

A tenth of the tenant at 3,000 commits a second, with memtables, cache and bandwidth scaled too, showed the first row within three minutes: the value table answered no read during that merge.
It ran at a load average of over 300 and lost its rate, so it shows nothing else.

**Wrong guess:** that compaction lacks CPU time or threads. It took 0.3 to 2.3 cores. Its limits are the store's 200 MB/s, from which each output and each verification is read, and the disk.

## Options

| Option | Verdict |
|---|---|
| The merge of an epoch's oldest runs waits for a near summary or expiry | Chosen, for long jobs only. The tier may reach twelve runs, so a branch that only inserts still merges |
| No merge across the horizon, in any tier | Not built. Each tier of a slow branch would have twice the runs |
| Thinning in the background | Not built. It would still write and read gigabytes that nothing needs |
| No thinning unless it frees a third | Not built. Expired versions would stay for as long as their pins |
| A long thinning waits for two windows, and at most ten minutes of log | Chosen. With a window of days it is late by one cleanup |
| A deletion waits only for manifests that may name its runs | Chosen. A job keeps at most what was live at its start |
| Always seal at the durable LSN in place of an expiry | Not built. An idle branch would store two summaries for a window |
| Seal there once the current runs take 60% of their share of the disk cache | Chosen. It costs stored bytes, but only where the disk is short |
| The value table and protected runs may take 95% of the cache instead of 85%, and a thinning's output is not protected | Chosen. Not measured apart |

## Each change's own gain (simulated)

`cargo test -p layers --lib steady_state -- --nocapture` runs the real planner for five hours of log, with a summary of 5 GB, a window of 132 s and a restore every 9 s.
Each other row used a temporary switch. Cells are peaks, with a share of the disk cache of 13 GB, and then of 1 TB.

| | Runs | Current runs, GB | Stored, GB | The horizon's lag, s | Written for each flushed byte |
|---|---|---|---|---|---|
| No change | 27; 27 | 15.0; 15.0 | 45.6; 45.6 | 271; 271 | 6.0; 6.0 |
| **All** | 38; 32 | 9.8; 13.8 | 23.7; 27.1 | 56; 153 | 4.7; 5.6 |
| All but the deferred thinning | 38; 32 | 10.1; 14.7 | 40.8; 36.0 | 262; 266 | 5.4; 5.9 |
| All but the early summary | 32; 32 | 13.8; 13.8 | 27.1; 27.1 | 153; 153 | 5.6; 5.6 |
| All but the earlier deletion | 38; 32 | 9.8; 13.8 | 26.0; 29.1 | 56; 153 | 4.7; 5.6 |
| All but the deferred merge | 34; 27 | 9.8; 13.6 | 23.9; 28.0 | 56; 144 | 4.7; 5.6 |

- The old code levels off too, but above what that machine's disk and memory held.
- **The deferred merge gains nothing here, and costs five runs.** It spared the real run's merge of 6 GB. Over a simulated week it lowers the bytes written for each byte of log from 2.48 to 2.22 at 10 GB, and from 3.97 to 3.68 at 2 TB.
- **The early summary costs space if the window is long.** With seven days and the share of 13 GB, half an hour stored 87 GB instead of 52. Its current runs took 9 GB instead of 17, which would not have fit.

## Thirty minutes

One run of the same command on another such machine, with 48 GiB for the store. Each cell has this run and, for 12 minutes, the one above in parentheses. Every checked answer was right.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Commits a second | 15,000 (14,999) | 14,999 (14,960) | 15,000 (15,097) | 15,000 | 14,508 | 15,321 |
| p99 of the median 10 s, ms | 12 (13) | 13 (16) | 20 (493) | 13 | 15,500 | 14,900 |
| Of the worst | 276 (8,000) | 1,700 (1,100) | 1,500 (3,200) | 242 | 20,900 | 23,200 |
| Stolen cores | 0.7 (1.5) | 0.8 (0.9) | 0.5 (1.2) | 0.2 | 2.3 | 1.5 |
| The page node's cores | 5.3 (5.3) | 6.0 (6.3) | 6.9 (8.7) | 6.8 | 7.4 | 8.6 |
| Reads that the table answered, % | 74 (72) | 71 (69) | 65 (59) | 66 | 59 | 53 |
| Layers for each other read | 13 (13) | 14 (15) | 16 (20) | 15 | 16 | 19 |
| Versions | 40 (43) | 34 (49) | 36 (62) | 29 | 29 | 32 |
| Layers written, MB/s | 64 (84) | 80 (88) | 72 (101) | 82 | 84 | 75 |
| The store's peak, GB | 15 (20) | 32 (27) | 29 (34) | 29 | 27 | 31 |
| The horizon's greatest age, s | 237 (253) | 228 (278) | 273 (336) | 237 | 198 | 223 |

That build lacked two corrections, whose effects were not measured:

- **A summary could follow another at once,** because the planner still had the previous epoch's size. That caused the peak of 32 GB. The flag now belongs to the runs that were measured.
- A held manifest with segments no longer keeps later summaries. This run had no segment.

## What remains

- **The rate has no margin after 20 minutes.** Commits fell behind when the host took 3 to 5.5 cores for 90 s. The rate then varied between 12,000 and 19,000, with 19 to 24 cores busy.
- **The value table has 15% of the disk cache,** 2.8 GB here, while the summary grew from 3.2 to 4.9 GB. Its falling hit rate is the probable cause of the rising CPU time. Lending it the space of sealed epochs was not tried, and neither was a larger disk.
- A summary claims the runs of unfinished tiers, and merges share the store's bandwidth with it. Reads then search up to 26 layers.
- For 40 s of one summary's read-back, all downloads together reached only 70 MB/s. The cause was not found.
- Periods with a p99 of about a second coincide with a burst of 60,000 to 80,000 page reads a second, probably autovacuum's.
