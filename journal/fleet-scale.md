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

A tenant's record is rewritten whole, so creation was expected to slow down with 5,000 branches, and
segmenting the record was the plan. It went from 25 to 38 ms, inside the factor of two, and the record
stays one object.

## Shards

The first measurement showed no gain from shards at all: 265, 274, 249 and 241 MB/s for 1, 2, 4 and 8.
One page node already filled the compute host's tunnel. With each page node confined to one core,
the scan rate doubles from one shard to two. Ingest gains little, because every shard decodes the
whole log, and the loading compute is the limit at about 95 MB/s.
