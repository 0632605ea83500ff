# Four hours without the object store

## Problem
At 15,000 commits and 40 MB of log a second, three limits ended an outage within minutes (calculated): the journal's default of 32 GiB, the spill's of 8 GiB,
and the frame index at 32 bytes an append. Reading the code showed three more, which larger budgets would only have exposed:

- Each staged run took a file descriptor, and each read consulted every staged run: 8,000 after four hours.
- The record of the logs in each journal segment grows with segments times tenants: about 900 MB for 1,000 tenants.
- A log that fills the journal alone was stopped at 80% of it, which is where the alert fired.

## Options
The rejected ones were calculated, not built.

| For | Option | Verdict |
|---|---|---|
| The index | Delta-encode it | 6 bytes an append is still 0.9 GB at 10,000 appends a second |
| | One extent for a range of the journal | With many tenants, a read would fetch mostly other logs' frames |
| | Map it from a file | A page fault under the store's lock can wait for writeback, and the pages count as resident |
| | Page out chunks, and keep their bounds | Chosen: 0.3 bytes an append. The write is outside the lock. The read is under it, once for 512 appends, with the next chunk prefetched |
| Depth | Larger memtables in an outage | A constant factor, at the cost of memory |
| | Merge the staged runs on the local disk | Chosen. It rewrites each byte three times in four hours, and leaves about 60 layers |
| Descriptors | One sparse file | Chosen. It also removed their accounting |

## Result
One tenant commits 15,000 times a second with 40 MB of log, through an outage of 40 s. It is a single run, with all nodes on one 32-core machine beside
other load and their disks in memory. Memtables of 4 MiB give it the flushes of ten minutes, and its compute reads 3,000 pages a second from the page node.

```sh
cargo build --release
BUNTING_TEST_BINARY=$PWD/target/release/bunting cargo nextest run --workspace --test retention --run-ignored only --no-capture outage_at_the_full
```

The rate stays at 15,000 in each 10 s, and the longest time without a commit is 39 ms. Afterwards every row is read from empty caches and checked. Four hours have not been run.

| Budget | Measured | In four hours, extrapolated | The default allows that on |
|---|---|---|---|
| Journal | 27 MB a second | 387 GB | A disk of 450 GB. **The 0.4 TB of the [fleet's table](../docs/performance/fleet.md) miss it,** and last 3.6 hours |
| Frame indexes | About 4,500 appends a second | 20 MB of memory, and 2 GB of disk | Any log node |
| Spilled layers | 18 MB a second | 260 GB, in about 60 layers | A disk with 330 GB beside 1.4 times its current pages |

The changes were not measured one by one. The journal takes 0.67 bytes for each byte of log,
of which compression explains 0.5; the rest is probably the padding of each batch to 4 KiB. So the fleet's 0.4 TB disks miss four hours by a tenth.

## Runs that never merged

The test of a read's depth timed out once in a whole run, and in 1 of 24 repetitions. Merges end in any order. If later runs of a tier merged while an earlier
one was still being written, the earlier ones stayed behind, too few for a merge. A tier now waits for an unfinished lower tier before it.
