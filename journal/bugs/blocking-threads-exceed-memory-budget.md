# Threads for disk reads took a page node past its memory budget

**Found by** `page_node_stays_within_its_memory_budget_with_concurrent_history_searches`. It peaked at 203–229 MiB on ext4, and at 504–540 MiB on a tmpfs under load, where it failed 4 of 6 runs.

**Cause.** A read that `RWF_NOWAIT` does not answer goes to Tokio's blocking pool. On a tmpfs that is every read, and on a disk every read that misses the kernel's cache.
The pool grew to 430 threads, each of which retained about 700 kB. The budget had no share for them.

| Option | Peak, MiB | Threads |
|---|---|---|
| Unchanged | 504–540 | 500 |
| A semaphore for 64 blocking reads | 477–483 | 372–417 |
| At most 512 pages in flight for each listing | 450–467 | 255–323 |
| **One blocking thread for each 8 MiB of the budget** | 287–298 | 133 |

These are two to six runs of a debug build on a loaded machine. The wrong guess was that limiting the reads limits the threads. Apparently the pool also grows while
a thread that it has woken waits for a core.

**Fix.** The runtime that serves requests has that limit.

**Cost.** Below a budget of 4 GiB, fewer than 512 reads wait for the disk at once, and 64 at the smallest. The test took 12–14 s instead of 23–36 s.

**Test.** The same test, which now also counts the threads. It shows the bug only if `TMPDIR` is a tmpfs.
