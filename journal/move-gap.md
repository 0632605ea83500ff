# The gap of a move, and what a successor preloads

## Problem

[On separate machines](failover-on-machines.md), a move lost 1.1 to 1.7 s against a target of 0.3, and the loss of a
compute host 1.0 to 3.7 s against 1. A successor also doubled its tenant's traffic between zones.

All figures below are from one loaded 32-core machine (load average 70 to 130), with no network delay. Each compute host
was pinned to 8 of its cores, and the proxy relayed. None has been repeated on separate machines.

```sh
bunting bench failover --running --external-faults --size 1GB --rate 3000 --clients 160
```

## A move

| Step | In series before | Now | Time now |
|---|---|---|---|
| Sessions end, and PostgreSQL shuts down | Each client that reconnected got a backend, which ended too | New clients wait | 90–160 ms |
| Saved state | An upload, and a download in the start | One round trip to the target | About 5 ms; it took 42 and 57 |
| Catalog | A write, and another if the fence's job had moved to its next 10 s | One write | 10–60 ms |
| Fence | An election of the controller's own | It follows the start | |
| Start | | | 50–130 ms |
| Clients find the target | Polls every 100 ms, each with a catalog read | The target tells the proxies while it starts | |
| Clients fill their catalog caches | One miss after another | Those pages load during the start | About 100 ms of CPU on 8 cores |

Three alternating runs of each version, in seconds:

| Measure | Before | After |
|---|---|---|
| Longest gap of a move | 0.30, 0.34, 0.37, 0.41, 0.44, 0.58 | 0.16, 0.18, 0.23, 0.26, 0.28, 0.32 |
| Lost in a move, in sum | 0.46, 0.49, 0.52, 0.56, 0.57, 0.85 | 0.32, 0.35, 0.38, 0.43, 0.45, 0.66 |
| Lost when the host is paused | 0.56, 0.64, 0.66 | 0.63, 0.64, 0.71 |

So a move still misses its target. The early loads of catalog pages and of the busiest blocks remove round trips, which cost
almost nothing here, and show no gain for a paused host. Its 0.35 to 0.42 s of detection are the read lease.

## What did not help

**Admitting the waiting clients one by one.** A new session costs about 5 ms of CPU, so the first ones could commit sooner
if they did not share the cores with all others. At one client per 1.5 ms, the largest stall lost 0.36, 0.41 and 0.46 s,
against 0.33, 0.33 and 0.64. It was not kept.

**Cheaper exits, for the duration.** A profile showed that backends spent their exit in the libraries' destructors. Skipping
those cut PostgreSQL's CPU time in that step from 247 to 81 ms, in one profile each, and is kept. But the step is no shorter.
In the one move that was sampled, the last transactions waited 70 ms in page reads while the other backends exited. The cause
was not found.

## A successor's reads

Each refresh read every listed page that had changed or was new. The busiest pages are the ones that change, so a takeover
kept 1,465 of 4,575.

| Option | Why not |
|---|---|
| A longer interval | Fewer reads, but the same share of them is wasted |
| Read everything once the writer is silent | Each 200 ms stall of an overloaded host would start it. Not built |
| **Read only pages that were unchanged for a whole interval, within a budget** | Chosen. The others load while PostgreSQL starts |

In five refreshes, a successor read 19,473 pages before, and 2,395 after. Once filled, that is about 3,700 and 200 pages for each
refresh. Two takeovers then kept 1,598 of 1,659 and 1,610 of 1,670. One in a successor's first 10 s has no page yet.

Two takeovers on separate machines had kept none of their pages. Their logs were not kept, and it did not recur. The code allowed two
causes. The total counted slots that a failed refresh had never filled. And eviction takes unconfirmed slots first, so a slow
validation loses all of them; it read every chain between the first and the last key. It now reads only those of the preloaded
keys, and took 20 ms where one earlier takeover, with 4,575 pages, took 132. The log line now counts the preloaded, the unchanged
and the confirmed pages apart.
