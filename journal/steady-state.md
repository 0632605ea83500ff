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
