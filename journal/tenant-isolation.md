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
