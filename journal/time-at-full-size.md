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
