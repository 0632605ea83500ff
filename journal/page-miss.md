# The compute's side of a page miss

**Problem.** On `bench dense` at 1 GB, a transaction had 4.1 misses, each with its own request, and cost
the compute host 330 to 400 µs of CPU time. At 30,000 tps that is 125,000 misses a second.

Figures at 1 GB are single unthrottled runs of 5 to 8 s with 96 clients, on a 32-core virtual machine
with a load average of 40 to 110. Counts are reliable, CPU times vary by about 20%, and rates mean nothing.

## Roofline

A profile of the host gave, per miss: 19 µs to wake the backend, 17 to send, 14 to write the cache file,
14 to sleep and wake itself, 7 to receive, and about 18 in user space. Only the backend's wake-up and
one copy are inherent, about 25 µs. The rest is per request, so the levers are fewer misses and fewer
requests.

## Fewer misses

PostgreSQL's buffers absorb repeated reads, so the clock saw an index leaf and a heap page that is read
once as equally recent.

| Policy | Pages fetched per transaction |
|---|---|
| Clock, freeing an eighth of the cache in each sweep | 4.18 |
| Read counts in a sketch that outlasts eviction, freeing a 64th in each sweep | 3.15 to 3.48 |

The two parts were not measured apart. The first version ranked only the slots that survived a rotation.
When a scan's pages were all evicted in the same rotation, the next threshold fell among the hot pages,
and a test lost 120 of 600. Evicted slots now count in the ranking, and pinned ones do not.

The cost: a new working set displaces a hot one only as the counts decay, which takes several passes.

Cold written pages now become victims before their barrier has passed. Spilling every such page to the
host's disk made 0.5 to 1.3 spills per transaction. They are now spilled only once they fill a quarter of
the cache, and a run at 2 GB spilled none.

## Fewer requests

| Requests in flight, misses in each | Requests per transaction | Host µs | Page node µs |
|---|---|---|---|
| 512, 1 | 3.20 | 327 | 428 |
| 8, at most 16 | 0.78 | 246 | 253 |
| 8 groups, split into requests of at most 4 | 1.28 | 283 | 302 |

**Wrong guess.** I chose the second row, by CPU time, and expected it to behave like group commit. On a
quiet machine at 20 GB it limited the tenant to 11,700 tps with 13 cores idle. A page node reads a
request's pages in series, so a larger batch takes longer, and eight requests are eight serial readers:
5,500 requests a second at 1.6 ms each. One object-store read also delayed its whole batch. A loaded
machine could not show either.

**Chosen:** no limit in flight, and at most four of the misses that the host finds together in one
request. Batches then grow only while the host waits for a CPU. A shared request is served from the page
node's caches or declined, and a declined one is repeated block by block. At 2 GB this made 1.21
requests for 3.76 misses.

## What remains

At 2 GB on a nearly idle machine, one run reached 14,178 tps at p99 14.8 ms, with 37% of the CPU time
unused. A miss took 1,581 µs in the backend, 1,312 µs at the host, and 408 µs in the page node's handler.
The page node used 4.3 cores, and its threads waited 135 µs for a CPU after each wake-up. Tokio wakes one
idle worker at a time, so requests probably queue there; that is not proven.

Tried: waking a second worker for each request, so that one keeps polling the sockets. At 2,500 tps a
miss fell from 577 to 517 µs, but the unthrottled rate fell from 11,284 to 10,805 tps, and the page node
used a quarter more CPU time. [commit-ceiling.md](commit-ceiling.md) has the later experiments.

## The reserve, and long tasks

A model of PostgreSQL's buffers, the policy and the workload at 2 GB gave these misses per transaction (simulated):

| Policy | Misses | Slots visited |
|---|---|---|
| An eighth of the slots free | 2.84 | 70 |
| **A 64th free** | 2.64 | 70 |
| That, and victims from the lowest 32nd instead of the lowest eighth | 2.59 | 212 |
| That, and counts that decay four times as slowly, in a sketch of twice the size | 2.46 | 287 |

The last two were not built: they triple the sweep's work, and the last adapts more slowly. Only bursts of prefetch need the
full reserve, so it now halves with each turnover of the cache, and a failed allocation restores it. Readahead that finds
no slot used to skip those blocks, which then missed one at a time. It now resumes there. Scans of 176 MB through a
cache of 32 MiB took 2.2 to 2.8 s instead of 3.2 to 4.6 s, but at load averages of 230 and 300, which proves nothing.

At the same time, requests grew to eight misses, and the host stopped waking a backend while it held the lock that the
backend needs first: a trace had shown the host preempted after 1,733 of 1,981 wake-ups. In two alternating pairs of runs on a
loaded machine, misses fell from 3.29 and 3.30 to 3.18 and 3.13, requests from 1.2 to 0.84, and the host's CPU time from 231
and 223 to 213 and 195 µs. These were not measured apart. A quarter of the host's time is the kernel's wake-up of other processes.

A Tokio worker that runs a long task may leave its runtime's sockets unpolled, so the page node's ingest, uploads and warming got
a runtime of their own. In three pairs, a miss took 1,513, 1,589 and 952 µs at the host instead of 1,898, 1,825 and 1,173.
Two runs of one variant differed by as much, so that gain is likely but not proven.

The machine's kernel has the parameter `sched_vcpu_pack=15`, which may be why cores stay idle while threads queue. That was not tested.

## Cache files

ext4 takes a file's lock for each buffered write. At 3,800 tps, that lock was already about 1.4% of
the compute's CPU time. At 30,000 tps there would be about 220,000 writes a second, of several
microseconds each (extrapolated), so the slots are striped over eight files. That gain was not measured
by itself.

**Not built.** Mapping the cache would cost each backend 2 MB of page tables per GB, and would turn a
disk error into SIGBUS in the host. Passing a fetched page through shared memory would save one `pread`,
under 2% of the compute's CPU time.

## Measuring on one machine

With `kernel.sched_autogroup_enabled`, each backend is a scheduling group, because it calls `setsid`,
while all nodes of a local cluster share one. On the loaded machine, the threads of the page node and the
host waited for a CPU two to five times as long as they ran.
