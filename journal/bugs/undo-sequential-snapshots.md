# An undo across many rewrites or drops took tens of seconds

An independent model found this while it tested the fixes of undo, which had caused it.

## Cause

An exact result needs a snapshot directly before and after each commit that rewrote a table or dropped a sequence. Each starts a
snapshot compute, and they were started one after another.

## Fix

Four relations are read at once. These are single runs of a test build on a loaded machine with 32 cores:

| Undo | Before | After |
|---|---|---|
| 100 commits that each drop a table with a sequence | 32.2 s | 13.3 s |
| A dropped column, across `VACUUM FULL` of 60 partitions | 19.8 s | 10.2 s |

## Cost

An undo keeps up to eight snapshot computes instead of four. It is still slower than without those snapshots, when its result could
be wrong. The duration has no test.
