# Images of large values

## Problem

An image after each 256 deltas makes a growing value [quadratic](bugs/growing-values-stall-ingest.md). The fix had to cover keys that
nobody had thought of, and the keys that release 5115433b keeps writing until an upgrade has finished.

## Options

| Option | Result |
|---|---|
| A higher threshold | Rejected. Still quadratic |
| No images for keys that only append | Rejected. Activity and slots fold many deltas into a small value, and need them |
| Ingest removes a transaction's locks at its commit | Rejected. It needs state that survives a restart, and bounds no long transaction |
| **An image of over 16 KiB needs as many bytes of deltas as the last image has** | Chosen. A growing value doubles between images. No page is affected |
| **A flush or merge measures a base in the indexes, and reads a large one only for half as many bytes of deltas** | Chosen. With only the rule above, each flush would still read the whole value to learn its size |
| **Bounded keys for what plain SQL makes grow fastest** | Chosen too. A linear cost does not bound the memory of one value, or spare a replica's start from reading ended locks |

A bucket's key includes the position of the last shutdown checkpoint. An assignment record can list IDs that no record header has, and the next
writer assigns those again. The first design skipped such entries instead, which loses the assignments of deeply nested savepoints.
The second deleted all buckets at each start, which gives the first run of every branch a tombstone to consult.

Rewrite mappings stay in the slot table's key. A start needs all of them, and logs them again as one record, so smaller keys would bound
neither. They are removed once every slot has passed them.

## Result

Synthetic logs of 3,000 and 30,000 steps, flushed after each 3,000 (`linear_cost.rs`, debug build). Each figure is the ratio of the larger run to the smaller.
Work is the bytes of log plus those that materialization read and wrote.

| Records | Stored, before | Work, before | Stored, version 3 | Work, version 3 | Stored, version 4 | Work, version 4 |
|---|---|---|---|---|---|---|
| Locks | 67 | 85 | 6.0 | 9.3 | 9.9 | 10.2 |
| Subtransaction assignments | 85 | 96 | 8.5 | 9.7 | 10.0 | 10.0 |
| Commits after DDL | 74 | 82 | 10.9 | 11.6 | 10.6 | 11.9 |
| Changes of long runs | 74 | 82 | 9.7 | 10.9 | 9.9 | 10.9 |
| Runs of one commit | 76 | 82 | 9.7 | 11.2 | 9.4 | 10.6 |
| Rewrite mappings and confirmations | 82 | 95 | 7.9 | 9.7 | 7.9 | 9.6 |
| Relations of one directory bucket | 37 | 78 | 6.5 | 12.9 | 6.6 | 11.8 |
| Schema changes of one second | 75 | 72 | 9.2 | 10.8 | 9.2 | 10.6 |

The larger run of locks stored 70 MB before, 1.0 MB in version 3 and 0.47 MB in version 4.

The list of databases is still one image for each change. It takes about 150 bytes a database, and a change copies or rewrites a catalog.
