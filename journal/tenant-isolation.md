# Isolating tenants by default

The target is a quiet tenant's p99 within 2× while a neighbour floods the log or scans cold pages.
Limits existed, but none applied until an operator set it.

The benchmark had one idle phase, which often overlapped the set-up's compaction and so hid the
interference. The reference is now the lowest p99 of four phases. On 8-core virtual machines it still
ranges from 1.3 to 7.5 ms with the load on the physical host, so compare milliseconds as well as ratios.

## When limits apply

| Option | Verdict |
|---|---|
| Fixed default limits | Rejected. They would halve a scan on an otherwise empty host, and a bucket with a burst of one second leaves the p99 to the bursts |
| A control group for every compute | Rejected. Joining one waits for an RCU grace period, on the path of every wake |
| Limits only while another tenant's quiet compute has a client | Chosen. CPU time comes from `/proc` twice a second, and only a busy compute joins a group |

## Scans

The quiet tenant's read p99, with each step added to the previous ones:

| Step | One machine | Its scan | Separate machines | Its scan |
|---|---|---|---|---|
| The start | 20–26 ms | 840–1,170 MB/s | 394 ms | 85 MB/s |
| Large reads on their own connections, paced at 520 MB/s | 3.8–11 ms | 470–490 MB/s | 324 ms | 78 MB/s |
| One such connection, with a receive window of 512 KiB | 3.2–11 ms | 470–510 MB/s | 17–22 ms | 53–61 MB/s |
| Batches of 32 pages instead of 128 | 3.3–12 ms | 460–500 MB/s | 12–14 ms | 62–66 MB/s |

Pacing does nothing on a link that is slower than the rate: the window of 32 MiB queued in the tunnel,
ahead of every other connection. Bounding the TCP window removes that queue and still lets the page node
download far ahead. It costs a quarter of the scan rate on that link. A shorter readahead window was
not tried, because it must cover the object store's latency.

The second and third rows leave out each machine's first run after a pause, which gave 8–52 ms, and
once a commit p99 of 153 ms. The suspected cause is memory that the hypervisor has to map again.

## Floods

The flood commits 540 kB at a time. The quiet tenant's p99 on one machine:

| Variant | Commit | Read | Kept |
|---|---|---|---|
| The start | 6.9–8.9 ms | 7.1–11.8 ms | |
| Idle CPU priority, and 160 MB/s with a burst of 480 kB | 5.8–9.1 ms | 4.4–11.1 ms | |
| The same with all files in memory | 7.4–8.1 ms | 9.3–9.8 ms | |
| The same, with flush, compaction, uploads and the object store at idle priority too | 6.9–8.2 ms | 4.1–5.8 ms | No: they must not starve |
| Idle CPU priority, and 130 MB/s with a burst of 48 KiB | 6.4–8.8 ms | 4.6–6.9 ms | Yes |
| The same with an ordinary control group | 6.5–11.6 ms | 5.0–9.0 ms | No |
| The same with a scheduler slice of 200 µs for every process | 5.6–10.4 ms | 5.7–9.6 ms | No |
| The same with four log threads instead of one | 5.5–7.4 ms | 3.1–6.8 ms | The default on 32 cores |

**This target is still missed on one machine, and no variant moved the commit p99 much.** The disk was
the first guess, and memory files disproved it. Queueing behind a whole transaction was the second, and
smaller bursts gained little. A scheduler trace showed 65% idle time, and yet 50–100 wake-ups a second
that waited more than 1 ms, spread over all threads. No single queue accounts for the rest. On
separate machines the commit ratio was 1.5–2.8 in five runs of six and 6.8 in one; it was 1.8 in the
one run before any change.

Idle priority has a price. Switching it every 10 s under a busy tenant that shared its host gave it
9,900, 10,900 and 12,400 tps, against 13,000, 12,600 and 13,300 in an ordinary group. The other
tenants' p99 was 24, 22 and 40 ms, against 71, 26 and 33 ms. The quiet tenants are many, so it stays.

The shared rate allows a tenant at 15,000 tps three times its log. A bulk insert wrote about
115 MB/s beside a neighbour, with the client's start included, and 151–218 MB/s alone.

## Slow links, and neighbours on other hosts

The target became 1.5×, also for tenants that share only log nodes or a page node. Across machines a flood had given 13×. Part of that
was the benchmark: 8 connections at 500 tps fall behind once a commit takes 16 ms. It now has 64, and `--share` selects the layout.

| Queue | Change |
|---|---|
| A host knew nothing of tenants on other hosts, so nothing was paced for them | Storage nodes name two recent tenants in their replies to the pings that hosts already send |
| A flood at 130 MB/s queues without bound before any slower link or journal | A window of 128 KiB. Each small commit earns 16 KiB beyond it, or a busy tenant's rate would depend on the round trip. A quarter of the rate always passes |
| A scan's fixed TCP window of 512 KiB is 10 ms at 50 MB/s | The window is the received rate times the lowest round trip, plus 96 KiB |
| A busy tenant gets a successor, whose preload had no window | Preloads have their own connection with such a window |
| A quiet tenant's single large read waited behind scans on the paced connection | Only a tenant's second concurrent read uses that connection |
| Large and small reads shared the page node's workers | Beside another tenant's small reads, large ones run on the background threads |

A separate log stream for floods was not built. The queue is in the link, which a second connection shares.

The links were limited to 50 MB/s with `tc htb` in a network namespace: the host's toward the log nodes, each log node's, or the
page node's. Both builds ran at the same time, three times, with `--accounts 30000 --duration 3s` and files in memory.
**The load average was 300 on 32 cores, so the p99s measure the scheduler, and the table has p50s.** A standing queue shows in those.

| Shared | Quiet tenant's p50 in ms | Alone | Before | After |
|---|---|---|---|---|
| Everything | Read beside a scan | 1.1–1.4 | 8.4, 8.7, 8.7 | 5.4, 6.3, 5.5 |
| Everything | Commit beside a flood | 1.3–1.6 | 7.8, 3.9, 5.4 | 5.2, 4.4, 4.0 |
| The page node | Read beside a scan | 1.2–1.5 | 23.2, 22.9, 23.9 | 5.9, 4.9, 5.7 |
| The log nodes | Commit beside a flood | 1.1–1.7 | 5.2, 4.8, 3.9 | 3.6, 4.6, 3.6 |

The scan kept its 44–47 MB/s. One earlier pair of runs, at a load of 100 and with 2 ms added to the log's round trip, had only the
log's window of these changes on the commit path. A flood raised the commit p99 from 7.2 to 13.8 ms without it, and from 6.5 to 8.2 ms with it.
The other changes were not measured separately.

**A scan that saturates such a link still misses the target.** Segments of 64 KiB need a window of 128 KiB, which is 2.6 ms there.
Uploads of the archive and of layers have no window, and neither has the working set that a compute loads during its start.
