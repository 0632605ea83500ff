# The change index

An undo needs the rows that a few commits changed. A commit record names none of them, and a
transaction's records can be spread over minutes of other traffic. The target was well under a second for a
transaction that stayed open beside 2.4 GB of log.

## Options

| Option | Result |
|---|---|
| The layers' indexes between the transaction's start and its commit | Not built for this. They list every block that anyone wrote, so the cost follows the traffic. They serve `diff`, where that is the question |
| Read the log from the transaction's start | 2.7, 2.8 and 4.3 s, with the log already in memory. Kept for log without an index |
| Keep each open transaction's blocks in the ingest checkpoint, and store them at its commit | Not built. The checkpoint is stored with every run, so a bulk update would need a limit and a second mechanism past it |
| Stateless segments, with the open transactions in a separate part | 15 to 88 ms in six runs. Chosen |

## Measurement

A test that is not in the repository recorded 3.5 GB of WAL from stock PostgreSQL. One transaction deleted
10,000 scattered rows and stayed open for 60 s, while eight clients committed three updates and an insert
each time. A release build ingested that into an in-memory object store, alternately with and without the
index. The 32 cores were shared, at a load average of 30 to 50.

| | Without | With |
|---|---|---|
| Ingest, MB/s | 159, 173, 188 | 168, 170, 222 |
| User CPU through compaction, s | 67.6, 58.0, 60.2 | 65.6, 61.2, 59.9 |
| Layers, MB | 645 | 748 |
| Counting the rows of every commit, s | | 0.92, 0.94, 0.71 |

The cost in time is below this machine's noise, which is about 15%. The cost in space is 16%, on
transactions that carry almost no data. My estimate had been 10%.

## What changed on the way

- **Blocks, then tuple sets, then pairs.** With blocks, the reader would have had to attribute tuples by
  `xmin` and `xmax`, through multixacts. Sets of removed and added positions make an update of a key look
  like a delete and an insert, so skipping one half duplicates the row. The index stores both positions.
- **A move between partitions cannot be paired from the log.** TOAST rows and a trigger's inserts can lie
  between its delete and its insert. The caller, which has the catalog, pairs them.
- **Segments depend on batching,** like the record index, whose chunks once failed to join after a
  takeover. Each segment therefore names its range, and a reader computes any range that does not fit from
  the log. That one rule also covers data from 0.1.0.
- **A wrong guess:** that the open part could always be required to end exactly at the reader's position.
  A parent's segment continues past a branch point, so every period on a child read the log. Only the
  walk that collects changes needs the exact end.
- **Changed blocks are not enough for `diff`.** A transaction that was open at the branch point and
  committed later changes visible rows without another write. A summary also omits a block that was
  written and truncated within it, so the search steps back into the previous epoch's history.
