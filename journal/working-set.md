# Working sets and planned moves

**Problem.** A new compute fetched every page on demand, so after a promotion the application ran at 69%
of its rate for 20 s. A drain also aborted every open transaction.

Times are from single runs on a loaded 32-core virtual machine.

## When to load the list

| Option | Why not |
|---|---|
| At every start | A tenant that wakes for one query would read up to 8 GiB, and a restore would wait for the list |
| A copy uses its parent's list | Most copies serve a few recovery queries, which would compete with the load |
| After 256 misses, 64 blocks for each further miss; a promotion copies the list | Chosen |

In the test, reading 600 of 3,000 hot pages loads the others, and a pass over all then has fewer than
200 misses. On `bench dense` at 2 GB, a promoted copy ran at 97% of the source's 12,635 tps in its first
second, and at 121% in the next. The same run without the list was not measured.

**Wrong guess.** At first a compute saved its list only after it had loaded the previous one. A compute
whose reads were all prefetched never reached 256 misses, and so never saved. It now also saves a list
that is at least as long as the stored one.

## Pages that are read before the election

| Option | Why not |
|---|---|
| Keep them in a separate file, and copy the unchanged ones into the cache | A copy costs about as much as receiving the page again |
| Check them before PostgreSQL starts | The check can read a whole run, and it would add to the outage |
| Keep them outside the slot table until checked | A block that is written and evicted meanwhile looks absent, and would get its old version |
| Enter them in the slot table as failed reads, and confirm each by its sequence number | Chosen |

A backend already replaces a failed slot with its own request, so nothing waits for the check.

## Ending sessions

The first version held a backend before its next transaction, and polled for `xact_start`. That misses a
backend between reading its request and starting the transaction, and one whose commit is not yet
acknowledged. A backend now ends its own session there, and the host waits until all others sleep in
`ClientRead`.

Killing PostgreSQL would be faster than a shutdown, but would reset statistics and skip sequence values.
Instead, the shutdown checkpoint no longer writes logged pages to a cache that is about to be deleted.

One move of `bench dense` at 1 GB, with 96 clients, 2,000 tps offered and a load average of 117:

| Step | ms |
|---|---|
| Preload of 4,575 pages, and the wait for long transactions; clients keep working | 790 |
| Sessions end | 118 |
| Shutdown | 43 |
| Saved state | 20 |
| Catalog write | 28 |
| Start; in parallel, 3,594 pages were confirmed in 13 ms | 100 |

That is 0.31 s from the first ended session to the new compute, before clients reconnect.

## An application that reads recent rows

`bench dense --size 100MB --compute-cache 1GB --clients 16 --warm-up 12s --phase recent-promotion` reads the newest 500 MB of a table
that replaces them every 30 s. A list that is 10 s old names a third of the wrong blocks, and for a copy of the past most of its blocks do
not exist. So a compute also loads the present last blocks of each file whose listed blocks end with a dense range.

**My mistake:** at first a range was dense with half of its blocks listed. The test whose hot pages are every second page then fetched twice
as much. The limit is now 80%.

The counters then showed the load itself as the limit: four batches at once brought 25,000 pages a second. It now runs sixteen.

Each row is one run beside other load, at a load average of 30 to 90, so the source's rate varied too. The builds also differ in the direct
page channel and the page node's read path, and no change's own gain was measured.

| Share of the source's rate | Second 1 | Second 2 | Second 3 | Second 5 |
|---|---|---|---|---|
| 4,000 reads a second offered: before | 46% | 87% | 99% | 100% |
| With the tails and four batches, at a higher load | 32% | 41% | 62% | 104% |
| With the tails and sixteen | 55% | 101% | 101% | 101% |
| Unthrottled, about 10,000 a second: before | 12% | 19% | 48% | 87% |
| With the tails and sixteen | 8% | 26% | 97% | 169% |

So the target of 90% within 2 s is missed at the full rate. In one run of the dense workload at 2 GB, on a machine that gave the source only 9,600 of
15,000 offered commits, the copy had 46%, 74% and 71% in its first three seconds, and still 80% in the tenth.
