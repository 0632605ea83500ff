# The serial waits of a scattered undo

## The problem

The undo of 10,000 scattered rows took 3 to 5 s with a warm page node and 10 to 12 s with an empty one. The targets are 1.5 and 5 s.

All runs here are on the dense tenant at 2 or 6 GB, on PostgreSQL 18, with 200 commits a second. Other work kept the 32 cores at a load of 50 to 210, so
**only the counts are evidence.** A temporary patch of the preload library recorded, for each statement, every wait by file, and what a stream had last known about that page.

The statement log of one warm undo of deletes at 2 GB, which took 3.9 s:

| Step | Seconds |
|---|---|
| Set-up, two snapshot computes, and reading the old rows | 0.8 |
| Catalogs and staging | 0.2 |
| Locking the parents | 0.8 |
| Comparing the changed parents | 0.3 |
| `INSERT` | 1.6 |

With an empty page node, the lock and the `INSERT` took 10.1 of 12.3 s.

## Pages that only a buffer had

A stream took a page in PostgreSQL's buffers for cached. It runs up to 4,096 requested pages ahead, and the dense tenant has 9,000 buffers at 6 GB, so the buffer was often
reused first. The block cache had dropped the page long before, because it sees no read that a buffer answers. Each such miss was a wait in series, and a few of them restarted
the stream, which then repeated its window's searches. With an empty page node, one `INSERT` had 142 unpredicted waits on its table and indexes, which took 10.6 of its 14.3 s. That run did not record their kind.

A stream now requests such a page from the block cache too. That protects a cached copy, and fetches an absent one. The first miss of a short statement does not do this.

| At 6 GB, warm, for each run | Before | After |
|---|---|---|
| Waits for such pages in the lock of the parents | 7, 147 | 0, 0, 2 |
| In the `INSERT` | 8, 7 | 3, 4, 8 |
| In the `UPDATE` | 63, 115 | 1, 0, 1 |
| Copies of buffers by the `UPDATE`'s streams | 174,000, 184,000 | 99,000, 97,000, 73,000 |

It costs up to 1,400 further requests in a statement that fetches about 20,000 pages. Raising the buffer's usage count instead was not built: five sweeps
are not always enough, and it would change PostgreSQL's own replacement.

## HOT updates

A stream predicts a leaf of each index for each updated row. A HOT update reads none of them, and once the unused pages exceeded the used ones by 32, the stream
took that for a filter and stopped following rows, also to their keys' leaves and their table pages. The undo's streams had about as many unused pages as used ones, so
this depended on the run: 2 of 9 had 1,029 and 1,736 unpredicted waits, and the others 8 to 63.

Such an unused leaf now counts as an eighth. Six further runs had 8 to 18 unpredicted waits. That is too few runs to exclude a fault of 2 in 9, so
a test makes four of five updates HOT: it had 424 and 472 misses in 4,400 reads before both changes, and 41 to 44 after them. The cost is that an `UPDATE` with few other updates keeps fetching leaves in vain, at most one for each index and row.

## What failed or remains

| Guess or option | Result |
|---|---|
| The object store's bandwidth limits the cold undo | Wrong at these sizes. It downloaded 0.4 to 0.7 GB, which takes 2 to 4 s, in 30,000 to 47,000 requests |
| A faster hash for a stream's set of requested pages | No gain: the lookup and its hash took 4.8% of the backend before, and 5.2% with foldhash. Not committed |
| Updating by `ctid` instead of the key | Not built. An update that is not HOT reads the key's leaf and the old version's page anyway, and only the search by key prefetches the latter |
| Keeping copies of inner B-tree pages in a stream | Not built. The profile suggests 0.1 s |

The undo's backend used 1.5 to 1.7 s of CPU time for the deletes, which alone is the target. About a third of that was prediction, estimated from the profile.
So the warm target needs fewer pages or several backends, and neither change reaches it.

At 20 GB on an idle machine, before both changes, the undo with an empty page node took 18.5 to 20.9 s. That size was not profiled.
