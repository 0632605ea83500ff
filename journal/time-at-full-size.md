# Where the time goes with many shards

## Questions for separate machines

One machine cannot answer these, because its loopback has no latency and costs little for each packet.

| Question | Smallest cluster that answers it |
|---|---|
| How many single pages a second can a compute host of 8 cores get from 64 nodes, at what CPU time, and does that depend on the number of connections? Which pages cross the link? | One compute host, 64 page nodes of one core, and 200 GB with a cache of 0.8% |
| What is the rate at 2 TB, and what do faults cost there? | The 125 machines of the earlier run |
| Do 30 minutes at 15,000 commits a second have stalls? | One otherwise idle machine of 32 cores. Its disk and memory hold a tenant of 6 GB, not of 20 |

The machines are virtual, and user-space tunnels connect them. The least round trip is 2.1 ms. Speeds vary between runs, and
some machines lose up to half of their CPU time to other guests.

## The link's limit

A C program requested 4,300 bytes with 64, from 64 nodes at random, in a closed loop. Each row is one run of 4 s.

| Connections | Requests in flight | Pages a second | A request, ms | The machine's CPU µs a page |
|---|---|---|---|---|
| 64 | 1 | 440 | 2.3 | |
| 64 | 96 | 24,800 | 3.9 | 77 |
| 128 | 96 | 22,800 | 4.2 | 89 |
| 128 | 384 | 35,200, and 18,700 beside `top` | 11 and 21 | 58 and 95 |
| 256 | 384 | 25,800 | 15 | 83 |
| 6,144, as with a channel for each backend and node | 96 | 16,000 | 6.0 | 114 |
| 6,144 | 384 | 15,800 | 24 | 126 |
| 128, with 4 pages in each request | 96 | 39,900 | 9.6 | 45 |
| 128, with 16 | 96 | 35,100 | 44 | 41 |

The tunnel is one thread. It carries about 70,000 packets a second, both directions together, or 170 MB. A connection that is rarely
used sends each acknowledgement in a packet of its own, so more channels would not have helped.

## Before: 200 GB on 78 machines, commit 613f9449

Built without LTO. One compute host of 8 cores, three log nodes of 4, and 64 page nodes of one. Each row is one run of
`bench dense --running --size 200GB --compute-cache 1600MB --phase commits`.

| Clients | Commits a second | The limit | Commit p50; p99, ms | Misses; pages fetched; waits in series, for each commit | A wait, ms | Sessions wait for pages; the quorum; the client; the clock |
|---|---|---|---|---|---|---|
| 96, with the clocks up to 37 ms apart | 2,279 | | 40; 92 | 5.4; 6.2; 3.7 | 5.2 | 46%; 10%; 9%; about 33% |
| 384, the same | 3,415 | 5,400 | 111; 202 | 5.0; 5.6; 3.5 | 19 | 61%; 14%; 8%; about 15% |
| 96, with the clocks set | 2,638 | 4,600 | 33; 122 | 5.1; 5.7; 3.5 | 6.9 | 67%; 22%; 10%; none |

The limit with 384 clients is 70,000 packets over 13 for each commit: two for each of 5 pages, two for the client, and one for the log.
With 96 it is 96 clients over 21 ms: 3.5 waits of 3.9 ms, 4.5 ms for the quorum and 2.5 for the client.

| In the last row | User | Kernel | Idle | Stolen | Disk busy | Packets a second, in; out |
|---|---|---|---|---|---|---|
| Compute host | 30% | 27% | 42% | 1% | 0% | 22,300; 28,900 |
| The median page node | 10% | 12% | 72% | 5% | 1% | 400; 360 |
| The page node at 90% | 14% | 16% | 80% | 31% | 4% | 430; 380 |
| A log node | 5% | 17% | 35% | 40% | 32% | 2,800; 1,400 |

Each column of the page nodes is its own percentile. Of 64 generators, half ended after 129 s, 90% after 136 s and the last after 148 s.

**The machines mostly wait, behind the compute host's packets.** A commit took 19 packets. The rest of the 13 were bare acknowledgements on 555 connections,
1,400 to 1,900 polls of the shards' ingest a second, and pings. Channels carried 15% of the pages with 96 clients, and 4% with 384. A page
node answered in 0.3 ms. In a steady state 1.1 pages were fetched for each miss. At 100 commits a second after a restart it was 2.3, because of the working set.

**My wrong guess** was that the sessions without a wait event were short of CPU time. They were waiting out the compute host's clock, which was 14 ms behind.
Later runs set the clocks first, as the deployment guide requires.

## Single changes at 200 GB

A second cluster of that kind ran two builds. Its compute host lost between 2 and 36% of its CPU time to other guests, and the rate followed that
more than any variant. So only the counts can be compared.

| Build; clients | Stolen | Commits a second | Pages fetched; waits, for each commit | Packets a commit |
|---|---|---|---|---|
| [Shared channels](shared-channels.md); 384 | 2% | 4,385 | 7.0; 3.5 | 11.5, against 18 |
| The same; 96 | 4%, and 19% | 2,883, and 2,131 | 6.4; 3.3 | 16, against 19 |
| With one request in flight for each node, instead of two | 27% | 1,806 | 6.5; 3.3 | 16 |
| With eight | 36% | 1,734 | 6.6; 3.3 | 15 |
| The cache's new ranking and loads, on the old channels; 96 | Not recorded | 1,187 to 2,804 in 10 s | 5.0; 3.8 falling to 2.8 in 100 s | |

Shared channels moved the limit from packets to bytes: 161 MB/s arrived. That showed two more faults. A prediction of foreign-key checks
fetched 1.5 pages a commit that nobody read, and channels sent LZ4, at 5.2 kB a page. Both were fixed before the next run.

## After: 2 TB on 125 machines, commit a9c7ee8e

[The docs](../docs/performance/size.md) list the machines. The run took 33 minutes and about 125 core-hours. This cluster's link was slower: the C program got 17,600 pages a second with
96 in flight, and 24,400 with 384. The rows are in the order of the runs, on one compute.

| Offered; clients | Commits a second | 5115433b | The limit | Commit p50; p99, ms | Pages; waits, for each commit | A wait, ms | Sessions wait for pages; the quorum; the client |
|---|---|---|---|---|---|---|---|
| 1,000; 96, the first minute | 1,000 | 1,000 | | 41; 172 | 7.6; 4.3 | 8.3 | 35%; 7%; 58% |
| Unlimited; 384, the next 90 s | 2,966 | 1,824 | | 123; 251 | 5.4; 3.6 | 26 | 75%; 12%; 5% |
| Unlimited; 96 | 2,360 | 2,032 | | 39; 91 | 5.0; 3.3 | 8.2 | 68%; 18%; 11% |
| Unlimited; 384, beside a profiler | 4,338 | | | 87; 159 | 4.6; 2.9 | 22 | 72%; 18%; 9% |
| 2,500; 192, with restores | 2,502 | | | 32; 102 | 5.0; 2.8 | 8.0 | 28%; 9%; 61% |
| Unlimited; 96 | 2,595 | | 4,300 | 35; 84 | 4.4; 2.8 | 7.5 | 60%; 18%; 20% |
| Unlimited; 384 | **4,787** | | 6,100 | 78; 155 | 4.5; 2.9 | 20 | 72%; 17%; 9% |
| 3,800; 384, with restores | 3,808 | | | 69; 248 | 4.9; 2.9 | 15 | 44%; 11%; 44% |

**The comparison with 5115433b is not like for like.** It ran on another day's machines, whose clocks differed by up to 37 ms, and restarted the compute before each
run. The second row is the nearest to that. These clocks were set at the start, and the compute host's again after it had drifted by 7 ms. The compute was moved beside its URL's proxy.

The limit with 384 clients is the host's 8 cores over the measured 1.3 ms a commit. The link's 24,400 single pages would allow 5,500, but a request now has three pages. With 96 it is
96 clients over 22 ms: 2.8 waits of 5.5 ms, 4.5 ms for the quorum and 2.5 for the client. Both rates are within twice their limit.

| At 4,787 a second | User | Kernel | Idle | Stolen | Disk busy | MB; packets a second, in and out |
|---|---|---|---|---|---|---|
| Compute host | 44% | 35% | 20% | 0% | 29% | 117; 36,400 |
| The median page node | 4% | 6% | 89% | 1% | 3% | 1.5; 460 |
| The page node at 90%, for each column | 4% | 9% | 91% | 9% | 5% | 1.7; 470 |
| The highest, for each column | 23% | 36% | 96% | 44% | 12% | 105; 3,900 |
| A log node | 7% | 13% | 78% | 0% | 10% | 13; 4,200 |
| The client | 5% | 11% | 84% | 0% | 0% | 11; 14,600 |

The busiest page node was downloading at 100 MB/s, presumably as a new standby after a missed ping. On the compute host PostgreSQL took 3.7 cores, the host's process 1.0
and the tunnel 0.55. A commit takes 7.6 packets. Six in ten page reads waited for a disk, and channels carried 99% of the pages.

| Phase | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Generating 64 shards | 288 s | 311 s | 355 s | Not examined. The shards are equal, and the machines' stolen time is not |
| Analyzing, and writing the history | | | 415 s | One compute does it |

| Event, beside 500 commits a second | Commit p99, s: 5115433b; now | Slowest restore, s: 5115433b; now |
|---|---|---|
| A page node is destroyed. Whether it had a standby was not checked; 60 of 64 had none | 0.9; 0.11 | 1.0; 0.3 |
| The compute host is killed | 1.7; 0.9 | 1.0; 0.8 |
| A log node is destroyed | 0.5; 0.08 | 0.9; 0.5 |
| All page nodes are killed, and restart 5 s later | 58; 8.3 | 21; 7.3 |

Afterwards the 64 shards were on 64 nodes. The compute's restart at full load gave these rates for each second, from its request on:
2,826, 36, 0, 0, 157, 281, 1,279, 1,526, 2,522, and then about 2,300 until second 35, and 3,000 after it.

## What stands in the way

| Gap | The measurement |
|---|---|
| 5,000 with 384 clients | The compute host is 80% busy, and its one tunnel thread shares those cores. A page waits 20 ms, although the page nodes are idle |
| 5,000 with 96 clients | That needs 19 ms a commit. 2.8 waits at the link's own 5.5 ms, the quorum and the client already take 22 |
| The quorum takes 6.5 ms with 96 clients | The round trip is 2.1 ms and a journal write 0.3 ms. The log shares the tunnel's queue with pages; that was not separated |
| Restores at 80% of the rate | 120 ms for the request, 180 for the connection and 102 for the query, against 76, 119 and 100 at half of the rate. A copy on the same host shares its link |
| One stall of 3.3 s while the cache filled | That run alone had waits in `DataFileWrite` and `CheckpointerComm`, and the host wrote 150 to 190 MB/s to its disk. The cause is not established |
| A restart still costs a quarter of the rate after 50 s | The cache refills through the saturated link |
