# What limits the dense tenant's commits

**Problem.** [Page channels](page-channels.md), the [value table](value-table.md) and [known keys](known-keys.md) were each measured alone, mostly
beside other load. Their sum was unknown. The suspects were unpaced compaction, the memtable's one lock, spills after late ingest, and a table that costs more than it gains.

All runs are on a 32-core virtual machine that ran nothing else, without LTO, and with 96 clients unless noted. Each version had its own cluster, restarted before each run.

## The sum, at 12 GB

Three alternating runs of 20 s at 15,000 offered with ten restores, and then 15 s unthrottled.

| | 319b51e8 | a34ad3f3 |
|---|---|---|
| p99 at 15,000 offered, ms | 38; 759; 2,124 | 13; 28; 11 |
| Restore p50, ms | 171; 174; 282 | 114; 241; 116 |
| Unthrottled tps | 16,770; 14,852; 14,197 | 22,635; 19,327; 22,073 |
| CPU µs a commit | 1,171; 1,426; 1,406 | 1,014; 1,207; 1,117 |
| µs for each wait for a page | | 701; 915; 736 |
| Greatest ingest lag, MB | 1.2; 1.4; 0.9 | 8.0; 14; 8.1 |
| Spills a commit | 0; 0.001; 0.02 | 0.002; 0.11; 0.0004 |

In a profile of the first unthrottled run, 29% of the cores' time was idle. PostgreSQL had 39%, channel threads 14%, the page node's background threads 3%, and compaction and flushes 3%.

| Suspect | Evidence, each from one further run of 10 to 15 s | Verdict |
|---|---|---|
| The table costs more than it gains | Without it: 17,547 tps instead of 22,073, 529 µs in the page node instead of 348, and 5.0 blocks a page instead of 1.3 | Wrong. It stays |
| Compaction takes eight cores | With flushes it took at most 3 in any second. Limited to two threads, p99 was 6.2 ms, but that run had no restores | Not shown. Unchanged |
| Too few clients | 192 reached 18,371 tps against 19,327, with ingest 24 MB behind, 0.64 spills a commit and 1.6 ms of waiting for a slot | More did not help while ingest lagged |
| The memtable's lock | Ingest lagged only at the higher rates, and in some seconds an average of 15 channel threads waited on a futex | Changed |

The lock was chosen by reading the code, because the recorded futex calls had no stacks.

## Sixteen locks

A memtable's keys are now in 16 parts, and a batch locks one at a time. At 20 GB, each unthrottled run of 975a87d8 was followed by 10 s of the same binary with one part.
That order was never reversed, and the old code yielded its lock fairly, so one part only approximates it.

| Run | tps with 16 parts; with one | µs for each wait | Greatest ingest lag, MB |
|---|---|---|---|
| 1 | 21,966; 17,383 | 379; 972 | 1.7; 7.3 |
| 2, short of its host's CPUs | 6,545; 6,348 | 1,049; 1,387 | 0.8; 1.3 |
| 3 | 21,674; 18,785 | 455; 906 | 4.2; 10.4 |

No run with 16 parts spilled a page. The cost to bulk ingest was not measured. [The dense benchmark](../docs/performance/dense.md#commits-and-restores) has the other figures.
A comparison at 4 GB in both orders gave nothing: its build and load exceeded a timeout of six minutes, which was less than the other builds and loads took.

## What remains

- **The log quorum.** Its share of the clients' time rose from 42% to about 50% as that of pages fell from 32% to 18%. A commit waits about 2.2 ms for it unthrottled, and
  1.5 ms at 15,000. Whether the shared disk or scheduling causes that is not known. More clients were not tried after the change of the lock.
- **CPU time.** At 1,009 to 1,087 µs a commit, 32 fully used cores give 29,000 to 32,000 tps. PostgreSQL takes about 590 µs of that.
- **The page node** takes 270 to 320 µs a commit, which is no less than before. It is 110 to 130 µs a miss with ingest and compaction, against a target of 80 for the whole miss.
- **A busy host.** In the second run the machine waited 1,003 CPU seconds for its host, and the rate fell to 30%, with 64% of the clients' time in the quorum.
