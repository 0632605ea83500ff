# Without a log quorum, a restore listed the archive page by page

**Problem.** The archive's contiguous end decides what is restorable, and only a complete listing proves that there is no gap. A busy week
has about 1,500 pages of keys. With 20 pages of 4 s each standing in for them, a restore took 86 s.

| Option | Outcome |
|---|---|
| Stop at the requested cut | Helps only old instants. After a disaster, users ask for the newest |
| Start at a surviving log node's archived position | There may be none |
| Bisect for the last key, and list only the tail | Misses a gap in the middle, as in a copied bucket. The suggested instant would then not open |
| List LSN ranges concurrently | Chosen. Keys sort by LSN, so a listing can start anywhere |

Equal ranges do not work, because a page covers 300 kB of an idle branch's log and 16 GB of a busy one's. Each range lists one page,
and splits its remainder into up to 24 by that page's density. An archive of under 1,000 objects still takes one request.
