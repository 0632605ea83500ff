# A week of history

## Problem

Seven days of a busy tenant had never run. The nearest was a layer map padded with copies of one epoch, at LSNs that no read
reached, and nothing had the week's 1.5 million archive objects. [The results](../docs/performance/week.md) are from a loaded machine.

## How to get a week

| Option | Verdict |
|---|---|
| Write 24 TB | No disk has the space |
| Advance the LSN by 24 TB with segment switches | Ingest would need a way to skip log that only the benchmark uses, and `verify` would checksum 24 TB of zeros |
| The dense workload for all 100,000 runs | Each of 3,000 epochs needs a summary. By calculation these rewrite each changed page about 20 times, or over 50 GB |
| **A real log with earlier commit times, cut into tiny objects** | Chosen. No LSN changes, so the log nodes and the saved state stay valid |

Small transactions fill the week, and the dense workload runs where the timed reads go. The layers are built in memory on one thread,
with the planner turned off by its geometry. The only addition to `layers` is a call that seals an epoch.

The local object store read and sorted a whole directory for each page of a listing. It now keeps large directories' keys in memory.

## What grew

| Finding | Change | Before | After |
|---|---|---|---|
| Without a quorum, a restore waited 1 s for the log nodes and then listed the whole archive | Controllers store the archived position hourly | 2.7 s at 57,000 objects | 1.02 s at 1.5 million |
| Each cleanup listed all layers into memory, and read all segments | A sweep skips the generations that it has examined | 623 requests, 7.3 s | 48 requests, 2.8 s |
| `verify` held the descriptors of all runs | One segment at a time | Not measured | Not measured |

**The archived position** could have been a field of the catalog record, which a controller has cached. That needs a format gate, and a
record write for each busy branch. A cleanup job could have stored it, but a tenant has none in its first window. So the loop over
running computes writes the object that the refusal of a future time already used. Such a refusal's instant need not precede an archived
commit, so a restore asks the page node for the last commit at the stored LSN, and trusts only that.

**My mistake:** the first version of the sweep stored its record only if it had found no orphan. A cleanup retires runs just before it
sweeps, and their deletion waits 5 s, so no sweep of an expiring branch was clean. The crate's test has no expiry in that step and passed.
The full-size benchmark showed 623 requests where about 50 were expected.

## The cold restore

A trace of the page node's downloads shows 20 to 25 requests in series: the manifest, the commit index in the current epoch, a segment, the
tails of 34 runs, the record index, the boot state, and one for each of the first query's eight to ten pages. At 25 ms each, the limit is about 0.6 s.

| Change | Verdict |
|---|---|
| Send a restore's first 256 small downloads twice | Kept. The first query fell from 332 to 274 ms, and without a quorum from 350 to 278 ms, with 190 more requests. The two builds also differ in other changes |
| Prefetch the leaves of the runs' indexes | Not built. The serial requests were for blocks, since the leaves had come with the tails |
| Fetch each run's first bytes with its tail | Not built. It would help only runs as small as this benchmark's |
