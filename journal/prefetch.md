# Prefetch by what the plan will read

## The problem

PostgreSQL 15 to 18 prefetch nothing for index scans, nested loops, TOAST or foreign-key checks. On a
new copy, 10,000 scattered pages were 10,000 round trips in series: 8 s with a warm page node, and
minutes with an empty one. Sequential readahead took any forward gap inside its window for a scan, so a
bitmap scan fetched its whole table.

**Roofline.** A cold page costs 20 to 100 ms, and a joined row needs up to four dependent pages. Five
seconds therefore need several hundred to a few thousand pages in flight. Warm, the limit is CPU: a page
node's time for each page, and the query's own.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Advise the heap pointers of the current leaf from a wrapper around `amgettuple` | About 190 pages in flight, and a stall at each leaf. It costs every cached row |
| Pull rows early from a join's outer side or an `INSERT`'s input | It runs expressions that a `LIMIT` would skip, reorders errors and takes predicate locks |
| Search with `_bt_search` and the index's own comparison functions | Each search waits for its pages, may run tenant code, and may raise an error that Rust cannot catch |
| Only fetch whole relations after enough misses | The cost follows the table's size. It remains as the last resort |
| **Follow copies of pages in safe Rust, inside the query's reads** | It needs its own comparators and tuple decoder, and cannot evaluate filters or computed keys |

The chosen design makes the invariant structural: `lookahead` cannot call PostgreSQL, and a wrong
comparator or torn copy only wastes a request. Everything starts from a miss, so cached queries pay
for two hooks that store a pointer.

One ordered list of tasks replaced separate windows for leaves, rows and lookups. The query's reads
remove its head, so a stream cannot fall behind the query, and an index-only scan gets a thousand
leaves ahead where an index scan gets five, with no rule for either.

A `gen_random_uuid()` key cannot be predicted, but it can be drawn early: the results are independent,
so giving each row the next value of a queue changes no distribution.

## Measurements

All wall-clock figures are single runs on a shared machine with 32 cores at a load average of 50 to
130. The command is `bunting bench dense --running --clients 8`. The first two columns use
`--size 1GB --rate 500` and differ only by this change. The last uses `--size 2GB --bandwidth-mb 200`,
and includes the page node's change to fetch single blocks.

| Query | Warm, before | Warm, after | Empty page node, after |
|---|---|---|---|
| Index forward | 8 s | 2 s, as the first query after a restart of all nodes | 2.6 s |
| Index backward | 8 s | 0.29 s | 2.5 s |
| Index-only | 3 s | 0.22 s | 1.4 s |
| Bitmap | 2 s | 0.20 s | 1.6 s |
| Nested loop | Over 10 s | 0.70 s | 3.7 s |
| TOAST | 8.4 s | 0.45 s | 1.5 s |
| GIN | 0.69 s | 0.19 s | 1.5 s |
| Foreign-key checks | 8 s | 0.76 s | 2.5 s |
| Insert with random keys | | 0.78 s | 2.3 s at 1 GB |

Before that change of the page node, prefetch alone reached 7,100 cold pages in 8 s: at 235 kB for each
page, the object store's bandwidth was the limit.

In the test, each plan reads 600 to 3,800 pages with 3 to 41 unpredicted misses. A bitmap scan fetches
1,616 pages for 1,616 reads. The first query on 1,500 partitions has 37 misses and fetches 12,000 pages.
It took 0.5 to 1.1 s warm and 1.2 s with an empty page node, against 0.16 to 0.43 s for a new session on
cached pages.

User-mode instructions for each prepared statement on cached pages, counted by single-stepping a backend:

| Statement | Before | After |
|---|---|---|
| `SELECT 1` | 23,230 | 23,334 |
| A row by its key | 44,283 | 44,392 |
| `ORDER BY id LIMIT 1` | 87,934 | 88,059 |

In the foreign-key query, the whole preload library takes 17% of the backend's CPU time, checksums
included. Page faults on a new compute's untouched buffers take 28%.

## Wrong guesses

- Short transactions were not free. Two misses anywhere in a statement restarted the stream of each
  finished key lookup, and the check of one inserted row scanned the table's next pages. A scan with
  nothing left now starts nothing, and a scan of inserted rows ends at the first page without one. The
  commit load then fetched 76,569 pages for 77,485 misses.
- Batching `posix_fadvise` until the next miss gave a parallel bitmap scan 278 misses, because one worker
  held back what another read. It has 12 since the batch is also sent before each wait, and advice
  reaches only half a window ahead. Readahead still added 45% to its fetches, until advised reads
  needed a longer run.
- A `SELECT` with a volatile function is not flattened into its `INSERT`, so the first version missed
  `gen_random_uuid()` below a subquery scan: 567 misses instead of 21.
- The self-test's first queries named a type and `unnest`, and so added nine serial catalog misses to a
  host's first start.

## Not solved

The rows in a sort, the queue of deferred triggers and the batches of `COPY` are private to PostgreSQL's
`.c` files. Keys computed by an expression would need its evaluation. These reads stay serial unless
their relation fits a quarter of the cache.

A cold nested loop misses its 5 s when the compute's cache is only 50 MB, which limits the window to 800
pages: 15,000 pages took 6.7 s, 7 s and over 9 s. Counting the rows that wait for one outer page once
gave 7 s and 8 s, so that change has no gain that this machine could show.

## Insertions into free space

A profile found that the first undo of 10,000 deletes after a cluster restart had 6,000 misses instead of 500, and a slow `INSERT`.
Ten restarts on the dense tenant at 2 GB gave 500 to 900 misses, and two gave about 2,000.

| Guess | Result |
|---|---|
| The empty page node | Wrong. It makes each wait longer, and adds none |
| The loaded working set crowds out prefetched pages | Wrong. A log of each miss showed almost no requested page that was evicted |
| Pages that a stream found cached are evicted before their read | Small: 730 and 558 misses with their protection, against 856 and 794. Kept |
| **The free-space map** | After a `VACUUM`, 1,230 to 1,250 misses were the table's own pages, with or without a restart |

Once vacuum has freed the rows of earlier deletes, an `INSERT` puts its rows into those scattered pages, and nothing predicted them.
The prediction of its foreign-key checks also ended at the first page without a new row. A restart probably made this likelier, because PostgreSQL
does not store its search position in the map. The profile's own run was not repeated.

The stream now lists the following pages that have at least as much free space as the missed one, so it needs neither the row's
size nor the fill factor. The foreign-key stream visits the same pages. After a `VACUUM`, an undo then had 871 and 623 misses in all,
instead of 1,686 and 1,736.

## The start of a window

With an empty page node, a join from 1,700 parents to four children each took 3 s. It spent 0.3 s in planning, 1.6 s growing its window
from 16 pages, 0.5 s at full speed, and 0.7 s on its last downloads. The slow start protects a `LIMIT` or a selective filter, so a plan
with neither now starts at 256 pages, and grows ninefold in each round.
The join then took 2.1 s at 2 GB with a cache of 400 MB (one run each,
beside other load). On an otherwise idle 32-core virtual machine at 4 GB, while the source committed, it took 3.3 to 3.5 s, which **misses** the 3 s,
and 0.31 to 0.37 s with a warm page node.
