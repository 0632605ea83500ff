# Hint bits

## Problem

WAL omits hint bits. A copy's first scan therefore looked up every tuple in `pg_xact`, and when a page's tuples
came from 100 different pages of it, nearly every lookup missed PostgreSQL's few buffers.

## Options

| Option | Result |
|---|---|
| Store hints in page images | Rejected. A hint for a commit at 200 would reach a copy that is cut at 150 |
| Hint every commit at or below the read LSN | Rejected by reasoning. A commit is durable while its backend is still listed as running, and PostgreSQL's update path trusts a hint before it checks that list |
| Hint up to the last settled LSN, or the oldest running ID | Rejected. One idle transaction would stop all later hints |
| **The request lists the transactions that have ended on the compute** | Chosen. The eviction barrier already samples them |
| Read `pg_xact` for each request | Rejected. One heap page can need 100 status pages, and on another shard a round trip |

The list's bound includes the epoch, and so does the cache's key, so a page from before a wraparound is never used after it.
Only an explicit commit or abort gives a hint. A transaction that was open at a cut or a crash, or whose status was
truncated, gets none. Lockers and multixacts get none, because their commit does not end a row version.

## Result

A 176 MB table that 100 transactions updated over 3.4 million IDs. Quick release builds on a machine with a load average
of 55 to 85; other changes also lie between the binaries.

| | Without hints | With |
|---|---|---|
| `pg_xact` page reads in the copy's first scan | 497,065 and 701,660 | 221 |
| That scan, ms (the source takes 225 to 288) | 6,853 and 8,346 | 1,248, 1,126 and 1,212 |
| Page node's CPU for it | 2.45 s | 2.49 s |
| Scans with a 32 MiB cache, ms | 3,902 to 5,451 | 2,125 to 3,226 |
| The same after `VACUUM`, ms | 1,033 to 1,537 | 1,756 to 2,352 |

This table stays at 4.3 to 5.3 times the source's time, against a target of 3. What remains is the page node's 110 us for
each page, every row of which was updated. The last row is worse although the page node's CPU time is not; the cause was not found.
