# The commit path

## Problem

A commit must be neither visible nor acknowledged before two of three log nodes have it, on unmodified PostgreSQL, and faster than stock PostgreSQL with two synchronous standbys.

## Choice

The shim completes PostgreSQL's wait for a synchronous standby, and `fdatasync` returns at once, so several flushes are in flight. A prototype had measured this at about 1.4 times the throughput of blocking inside `fdatasync`, which holds `WALWriteLock` across the network. That was not measured again here. One thread of the host does the whole round trip, and one thread of each log node reads, writes the journal and replies.

The first complete version already met the throughput targets, so the work was to find out what was left. All figures below are from an otherwise idle 32-core virtual machine, with pgbench at scale 100, and are single runs of 3 or 4 s. Repeats of one configuration differed by up to 10%.

## Wrong guess: wake-ups are the cost, so poll

One client's simple-update took 1.02 ms, against 0.71 ms with `fsync=off`. The host spent 178 µs of CPU per commit and each log node about 140 µs, for a handful of system calls. A commit crosses four sleeping threads, so I expected busy polling to remove most of the difference, and polling for the client's next request to beat `fsync=off`.

Commit f037a77 added a switch for each place, and ba56b62 removed them. Transactions per second:

| Who polls | 1 client | 8 | 32 | 128 | CPU per commit, 1 client |
|---|---|---|---|---|---|
| Nobody | 979 | 5,140 | 16,590 | 31,777 | 1,043 µs |
| A backend, for its next request (200 µs) | 927 | 6,743 | 17,049 | 16,703 | 1,234 µs |
| A backend, for the quorum (1 ms) | 697 | 5,414 | 14,557 | 17,981 | 1,874 µs |
| The host's log thread (1 ms) | 1,021 | 5,388 | 17,137 | 32,367 | 1,796 µs |
| The log nodes (1 ms) | 1,044 | 5,328 | 17,183 | 31,223 | 2,718 µs |
| Both backend switches | 1,035 | 6,646 | 9,734 | 10,669 | 1,595 µs |
| All four | 1,014 | 6,184 | 8,168 | 9,905 | 4,179 µs |
| Standbys, for comparison | 652 | 3,622 | 10,182 | 19,045 | 986 µs |
| `fsync=off` | 1,407 | 9,006 | 26,697 | 38,665 | 397 µs |

With everything polling, one client gains 4% for four times the CPU. So wake-ups are not the limit. The guest already polls in its idle loop (`haltpoll`), which probably explains that. Polling backends lose up to 69% at 128 clients, although they call `sched_yield`. The only clear gain, 31% at 8 clients, would need a controller that watches the machine's load, and would count against a tenant's CPU limit.

What remains is the disk. A direct, synchronous 4 kB write takes 146 µs alone, half of it the cache flush, and the three log nodes share one device.

## Wrong guess: the third log node slows the other two

If the shared disk is the limit, sending to two nodes at once and to the third in batches should help. Killing one log node is an upper bound on that gain: 970, 4,794, 14,330 and 20,990 tps, no better than with three. That run was disturbed by other guests of the physical machine, but the one-client figure shows no gain either. A quorum of three also takes the faster two. Not built.

## The peer must not be checkpointed after loading

The benchmark first ran `CHECKPOINT` on the peer before measuring. With 1.5 GB of uniformly chosen rows and short runs, the peer then logged a whole page for most transactions, and Bunting led by 2.48 and 2.54 times at 32 and 128 clients. Without that checkpoint the lead is 1.63 and 1.67. The benchmark now gives the peer the second case, and measures checkpoints as a row of their own.

## Left undone

- A commit that no other follows within 2 ms costs a second message to each log node, and its reply, to carry the commit position. That doubles the packets of a tenant with few commits. A longer delay would slow a restore to the present by as much. [fleet-scale.md](fleet-scale.md#the-second-run) has two attempts to remove it, which gained nothing measurable.
- The log thread wakes backends one by one, and its process used 0.7 of a core at 32 and at 128 clients. Woken backends could wake each other.
