# A queue on a busy row

## Problem

A busy tenant fell from 8,700 to 4,600 tps as its connections rose, and some never recovered ([fleet-load.md](fleet-load.md)).
[An earlier attempt](lost-machines-and-lock-queue.md) did not reproduce that. It needs few cores, large rows and hundreds of connections:

```sh
BUNTING_MAX_CONNECTIONS=800 taskset -c 24-31 bunting bench --accounts 30000 --clients 700 \
    --duration 4s --warm-up 3s --restores 0 --round-trip 1ms --zipf-exponent 1.0
```

The busiest row gets 9% of the updates. 170 and 350 clients reach 13,700 and 13,400 tps, and 700 reach 4,000, with 36% of them in `LockManager`.

## Options

Single runs of development builds on eight cores, beside other load at a lower priority:

| Option | tps | p99, ms | PostgreSQL's µs for each commit |
|---|---|---|---|
| None | 4,050 | 3,150 | 1,600 |
| Wake the losers of a race in turn (release build, 50,000 rows; 4,390 without) | 4,190 | 2,910 | 1,510 |
| Delay new transactions while 48 backends wait for rows | 4,950 | 1,100 | 1,140 |
| Both | 7,570; 7,840 | 320; 290 | 640; 610 |
| Both, at 20 waiters | 10,250 | 130 | 490 |
| Both, at 8 waiters | 12,930 | 100 | 410 |
| Only the delay, at 8 waiters | 14,140 | 100 | 390 |
| Only in an overload, while one lock has over 8 requests | 8,900 | 150 | 580 |
| **The same, over 3 requests** | 11,590; 11,010 | 110; 120 | 410; 440 |

**The first guess was the thundering herd.** PostgreSQL wakes every waiter of a transaction, and all but one wait again. Letting each loser
sleep until its predecessor had the row removed the `LockManager` waits, and gained nothing. The profile then showed `XidInMVCCSnapshot`,
`heap_hot_search_buffer` and `heap_page_prune_opt` on top. Each waiter has a transaction ID, which is in every snapshot, and its own snapshot,
which keeps seconds of the row's versions from being pruned. No order of waking changes that. The commit "Wake the writers of a busy row in turn" has that design.

So a session must wait before it has a snapshot. The fastest variant counts all waiters of the server, and was rejected: twenty busy
rows with one waiter each are healthy, and a burst on one slow row would delay a small pool's other requests. The chosen one acts only
after 64 backends have waited deep in queues, and only on sessions that have lately waited for a row themselves. It gives up a fifth of the best figure for that.
