# Scaling to 30,000 tenants on 96 machines

The figures in this entry come from `bunting bench traffic` on virtual machines whose traffic passes
through user-space tunnels. A *unit* is 12 machines: 5 compute hosts, 3 log nodes, 2 page nodes and
2 proxies, with 375 active tenants that each commit on one connection as fast as they can.

## What saturated first

| Machines | tps | Of linear |
|---|---|---|
| 12 | 19,800 and 22,700 | |
| 48 | 76,200 | 84–96% |
| 96 | 117,700 | 65–74% |

No machine was above 76% CPU, so the first guess was a single thread: the compute host's log thread
or the log node's append thread. Both ran at about 45%. The counters said packets instead. A log node
handled about 60,000 TCP segments a second in each direction for 22,000 commits, and the tunnel
processes used more CPU than the node itself.

Why does that get worse with size? All logs between one host and one log node share a stream, and
appends that arrive together share a packet. With logs placed by a hash of the branch ID, a host in
the 96-machine cluster spread its commits over 24 streams instead of 3, and almost nothing was shared.

## Changes

**Logs follow their host.** The options were:

| Placement | Verdict |
|---|---|
| Rendezvous hash of the branch | The start. Even, and moves little when nodes are added, but every host talks to every log node |
| Rendezvous hash of the host | Not built. 40 hosts hashed onto 8 nodes per zone give some nodes twice the mean |
| Arcs of a circle | Chosen. Hosts divide a circle equally, so do each zone's log nodes, and a branch takes a point in its host's arc. Shares are equal for any counts, and a host talks to 3 to 6 nodes |

Alternating runs on the same 96 machines, with only the placement switched:

| | Run 1 | Run 2 | Commit p50 |
|---|---|---|---|
| Rendezvous | 133,900 | 134,000 | 19.3–19.9 ms |
| Arcs | 165,000 | 171,500 | 15.4–15.6 ms |

The gain is 25%. The price: `node rebalance` after growth moves more logs than rendezvous would.
Replacements for a lost node still use the rendezvous hash, so its neighbour's load does not double.

**Slow logs are tailed in batches.** A page node polled each log every 10 ms. At 50 commits a second
for each tenant, that is one round trip for each commit. After a chunk below 64 kB it now waits
150 ms, unless a read needs the log sooner. This was not measured alone. Together with work on the
commit path in the same period, and on another set of machines, 12 machines went from 19,800–22,700
to 26,900–27,400 tps, and page-node CPU fell from 51% to 40%.

The result is 76–79% of linear, just under the 80% aimed for. Proxies have the same pattern and no
such remedy: each session is its own TCP connection. Multiplexing sessions between a proxy and a host
would share packets, but it would put the host back into the data path that it now leaves.

## A zone fails

In the first run, some sessions were stuck for 15–21 s. A relayed session on a lost compute host
waited for the TCP timeout, although the branch had a new writer after 2 s. A paused host would have
held it for ever. The proxy now pings each host that it relays to, and when one is silent it asks
whether the branch has moved. The longest interruption of an ordinary tenant fell to 7.3 s. Closing
on silence alone was rejected: a session must not end while its writer is still the right one.

## Two false alarms

**"An acknowledged transaction is missing from a copy."** Two of about 70 restores failed their check.
Restoring at steps of a few milliseconds showed the transaction stamped about 20 ms after the client
had seen its acknowledgement, and `clock_timestamp()` on those hosts was at least 13 and 27 ms ahead of
the client's clock. The copies were exact on the clock that stamps commits. Waiting out the clock's
uncertainty before each acknowledgement would remove the effect, at the price of that uncertainty
on every commit. The guarantee names the clock instead, and the benchmark has `--clock-tolerance`.

**"A busy tenant was out for 50 s."** Its throughput had dipped by only 5%. `try_join_all` of more
than 30 futures reports errors in order, so the benchmark did not notice that some writers had lost
their proxy until an earlier one failed too.

## Idle tenants

Memory per tenant first measured 345 kB, with 3,000 tenants. It looked like a leak, but with 30,000
the totals had barely moved (1.9 to 2.0 GB), which makes 39 kB. Nearly all of it is bounded caches and
memory that the allocator keeps after a burst. After a restart, the same fleet costs 4.8 kB a tenant.

Calling that "bounded" was no fix: the target is 16 kB. Growth over all nodes on a 32-core machine, from
one tenant to a small fleet, after 75–105 s without activity:

| Step | Tenants | Growth |
|---|---|---|
| The start | 1,500 | 944 MB |
| One thread calls the allocator's `collect` every 10 s; log cache of 8 MiB | 1,500 | 662 MB |
| The same, and the allocator releases ranges of 64 KiB instead of 2 MiB | 1,500 | 585 MB |
| Log batches expire after 30 s, closed tenants leave the page cache, every thread collects | 1,000 | 570 MB |
| The same with ranges of 64 KiB. Chosen | 1,000 | 197 MB |
| Both caches expire, one thread collects, no transparent huge pages | 1,000 | 156 MB |

The first guess, that the caches held most of it, was wrong. Each parked worker thread kept its own
pages, and one live allocation kept a whole huge page. Neither remedy does much without the other.
Disabling huge pages saves a little more, but would also apply to busy nodes, and that cost was not
measured. The collection skips any runtime that worked for more than 5% of one core.

With 30,000 tenants, three runs gave 5.3, 7.9 and 8.1 kB a tenant. Counted from freshly started nodes
instead of from nodes that had served one tenant, they give 11.6, 9.2 and 13.6 kB. The commit p99 with
the fleet was 15.7, 3.0 and 5.3 ms, against 3.4, 4.5 and 2.1 ms alone. On these machines an idle p99
ranges from 1.3 to 7.5 ms; the first value, from a slightly earlier build, is unexplained.

A tenant's record is rewritten whole, so creation was expected to slow down with 5,000 branches, and
segmenting the record was the plan. It went from 25 to 38 ms, inside the factor of two, and the record
stays one object.

## Shards

The first measurement showed no gain from shards at all: 265, 274, 249 and 241 MB/s for 1, 2, 4 and 8.
One page node already filled the compute host's tunnel. With each page node confined to one core,
the scan rate doubles from one shard to two. Ingest gains little, because every shard decodes the
whole log, and the loading compute is the limit at about 95 MB/s.

## Placement by load

| Option | Verdict |
|---|---|
| The least loaded host | Not built. Every controller would send all new work to one host until the next sample |
| The machine's CPU use as the load | Not built. After a restart, a busy compute would leave its host because of its own past load |
| Move running computes | Not built. It ends sessions, and with one busy compute among 75 it is the 75 that would have to go |
| Hash order, skipping hosts 20 points above the median, also at a wake | Chosen |

A move at a wake must not race with another client's start on the old host, or with a stop that is still
saving unlogged tables. So the old host first confirms that it has no such compute, and refuses starts
for 3 s. It does so once a minute at most, or an object-store outage would block the wake for good.

On 40 hosts, four tenants that were busy 10 s before 3,000 others woke each ended up alone. They showed
24–29% against a median of about 4%, so the margin is barely small enough. The benchmark's order matters: where
all computes already run, nothing moves. A moved compute keeps its log nodes, and loses their affinity.

Being alone did not give them 15,000 tps: 13,900 on 12 machines and 5,400–9,500 on 96. The earlier miss
had been blamed on shared hosts, but 200 connections also need commits of 13 ms, which these tunnels
rarely allow. The same holds for the other tenants' p99 of seconds: a connection has 20 ms for each
commit, and one that is slower accumulates delay for the whole run. Their p50 was 13–18 ms.

## The second run

The guess was that the message which carries only a commit position doubles a log node's packets.
Segments a second into one log node, on 12 machines:

| Variant | Into a log node | Into both proxies, as a measure of the load |
|---|---|---|
| Sent after 2 ms, as before | 45,100–46,300 | 96,900 |
| Held up to 2 ms more, for the next request on its stream (commit 91207c9) | 45,000–47,600 | 100,000 |
| The same, in another run | 37,800–45,400 | 76,100 |
| Sent after 100 ms, so that the next commit nearly always carries it | 39,000–45,300 | 75,900 |

Neither changes the count measurably, and the first was reverted. Asking a page node for its ingest
position once a second instead of ten times, while the lag is small, did help: segments into a page node
fell from 9,200 to 5,900 a second.

| Machines | Variant | tps |
|---|---|---|
| 12 | | 21,900, 21,400, 22,500, 20,300 |
| 96 | | 128,400, 120,900, 126,600 |
| 96 | Each client uses only two proxies | 134,100 |
| 96 | After replacing a client machine that lost 51% of its CPU time to the hypervisor | 130,100 |
| 96 | The build from before this work, without the idle tenants | 133,600 |

That is 70–76% of linear, below the first run's 76–79%. The old build does no better within the spread,
so the machines explain the drop from 165,000. Twelve machines had also reached 24,800 half an hour
earlier. A TCP handshake between loaded machines took 2–7 ms, and a commit needs three round trips. The
80% is still missed, and these machines cannot show whether a real network would reach it. Left undone:
placing page shards by the host's arc too, and sending a client to a proxy on its compute's machine.

**The two clients that timed out** in the first failure run had `tcp_user_timeout=3` on the connections
that loaded their busy tenant. Linux counts a closed receive window against that timeout, and
backpressure closes it. That is the likely cause; it was not reproduced. The product's own relay is not
affected: a `COPY` in each direction survived a stall of 25 s. With loads on connections without the
timeout, all eight clients loaded a busy tenant at once and reported.

## The third run

Commit 8d4d2dc has a new relay and memory budgets on page and log nodes.

| Machines | tps |
|---|---|
| 12 | 22,390, 22,384, 21,938, 21,303 |
| 96 | 143,421, 141,454, 140,342, 144,181 |

That is 81% of linear, but no change can claim the gain: the machines were different ones, and the earlier
build did not run on them. Three sets of machines have now given 76–79%, 70–76% and 80–82%.

Loading the active tenants does not scale like their commits: one client's 375 take about 9 s, and eight
clients' 3,000 take 27 s. The first attempt missed its `--start-at` for that reason. The cause was not sought.

### Polling in the relay

The relay's first version polled whenever a thread's messages were frequent, which doubled relayed selects
on one machine. Alternating runs of 10 s on 12 machines, with only the proxies replaced:

| Relay | tps | CPU of a proxy process, of one core |
|---|---|---|
| The earlier one | 21,642, 17,736, 22,099 | 51–57% |
| A thread for each core, without polling | 23,688, 18,590, 20,084 | 56–64% |
| The same, polling for 300 µs | 16,378, 21,121, 16,443 | 107–142% |

Many slow sessions also make messages frequent, but a wake-up is a negligible part of their round trip.
Since commit 3e4bbbd only a session with short round trips causes polling, and a proxy is back at 56–60%.

### A flood across machines

A quiet tenant's commit p99 beside a flood had been 1.5–2.8 times its idle value. The first nine runs of
8d4d2dc gave 1.5, 8.8, 111, 17, 20, 31, 17, 23 and 1.7. The first guess was one slow machine: the hypervisor
took up to 25% of the proxy's CPU time. The last three runs used another proxy and client, and two still missed.

So a build from before the relay and the budgets alternated with 8d4d2dc on the same machines. The short runs
use `--duration 4s --accounts 50000`. In brackets is the share of CPU time that the hypervisor took from the
proxy's machine around the flood.

| Build | Full runs | Short runs |
|---|---|---|
| The earlier one | 1.65, 1.49, 1.47 | 1.60 (14%), 1.58 (7%), 1.32 (3%), 1.26 (1%) |
| 8d4d2dc with the earlier proxy | | 1.61 (5%), 1.49 (9%), 1.81 (11%), 1.47 (8%) |
| 8d4d2dc without polling | | 1.29 (2%), 1.83 (14%), 2.17 (17%), 1.62 (5%) |
| 8d4d2dc | 8.27, 2.54, 1.66 | 1.39 (2%), 1.36 (4%), 13.9 (23%), 1.73 (8%) |

With the earlier proxy, the memory budgets show no miss. The relay is undecided. The new one exceeded 2× in
4 of these 11 runs and the earlier one in none of 11, but the two short misses also had the most stolen time,
and at equal shares the ratios are close. A plausible mechanism, not tested: a session stays on one thread,
and with a thread on every core instead of every second one, each core that the hypervisor deschedules stalls some. Dedicated machines
would decide it.

The very large ratios are queueing in the client. Eight connections at 500 tps have 16 ms for each commit,
and this network took 7–13 ms of that before the flood began.
