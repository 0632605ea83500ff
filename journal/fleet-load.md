# The target load on 444 cores

## Problem

0.1.0's sizing had 890 cores without the spare, and no busy tenant had reached 15,000 tps in a fleet.
[fleet.md](../docs/performance/fleet.md) has the command and the results. This entry has what limited them.

## How many connections

The earlier miss was blamed on 200 connections, so the plan was 400. That guess was wrong. One busy tenant alone on an
8-core host, in single runs of 21–31 s:

| Connections | tps | Response p50 and p99 | PostgreSQL's CPU for each commit |
|---|---|---|---|
| 200 | 8,700 | 20 and 71 ms | 318 µs |
| 400 | 5,000 | 18 and 1,448 ms | 715 µs |
| 700 | 4,600 | 17 and 2,799 ms | 781 µs |
| 260, five minutes after the first | 14,980 | 6 and 15 ms | 104 µs |

The last row does not show that 260 is best. The hypervisor took 10% of the host during the first run and nothing
during the last, and a slow tenant beside it went from 11 to 6 ms too. The fleet ran with 260.

## Why busy tenants miss their rate

**Latency.** Most were limited by their connections, at 14–24 ms for a commit, on hosts that were about 70% busy.
About half of their backends waited for the log. Logs are placed by count, so in each zone two log nodes received under
10 MB/s while one received 64. One client machine lost 30% of its CPU time to the hypervisor.

**Queues on busy rows.** The busiest account gets 2% of the updates. One tenant fell to 3,000–4,000 tps in its second
minute and stayed there, with 210 of 260 backends in `LockManager` and `transactionid` waits, and a profile led by
hash lookups, pruning and HOT chain searches. A writer that is behind schedule never pauses, so the queue never drains.
The three tenants that failed over with the zone showed similar rates, but their waits were not sampled.
Whether stock PostgreSQL does the same at this latency was not measured.

**Two busy tenants on one page node.** From the third minute, both swung between 2,000 and 17,000 tps, with idle hosts and
nearly all backends waiting for their commits. Other page nodes were 15% busy. The balancer counted bytes and reads, and
these tenants read almost nothing.

| Ingest in the balancer's cost | Verdict |
|---|---|
| Squared, like reads | Not built. A bulk load would outweigh a standby, and the balancer would drop it |
| **Linear above half of a node's rate, with a bound for each shard** | Chosen |

In the second run, the balancer moved three shards within 35 s, and none after that. Every busy tenant then had its own
owner, and only two nodes held two replicas. The busy tenants' sum rose from 118,900 to 127,800 tps. That is one run
each, the second was shorter and also had the next fix, so the gain of this change alone is unknown. Its slowest
tenant, at 6,700 tps, was on a host that lost 29% of its CPU time to the hypervisor.

**Stale settings.** One tenant ran its first two minutes with 256 connection slots instead of 360, and its writers
reconnected in a loop until its compute was restarted by hand. One controller had changed the settings, and another started
the compute from its cached record. A change of settings now makes the other controllers reread the record.

## The loss of a zone

One busy tenant was out for 51 s. Its successor took over within a second, but a start failed when its first session timed
out after 15 s. It was one of the two tenants above, and had a replica on that overloaded page node, which had read
9 GB of log from the archive. A lagging standby is the likely cause. It is not confirmed, and not fixed.

## CPU for each small commit

The target of 300 µs was met on one machine, at 284 µs, and is missed across machines, at 530–559 µs against 0.1.0's 867–885.
The compute host's share did not fall. With 300 tenants on one host that share is 80–128 µs instead of 275, and log nodes
take 270–285 µs of 409–453. In a log node's profile there, 62% is the kernel, and 35% is the journal's `pwrite`.

## Not explained

In the first run's last two minutes, the active tenants' p99 on four of ten clients exceeded a second, counted from
their schedule. Over the whole run, their response p99 was 33–62 ms.
