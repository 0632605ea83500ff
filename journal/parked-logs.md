# Parked logs, and repair that follows the active ones

## Problem

Every branch kept three log members for ever. At 12,000 tenants and 18,000 logs, most never written, the loss of a zone took
354 s to repair and 313 s to move back, and branches that woke meanwhile committed on two copies for up to 280 s. Erasing 2 of
12 disks left 422 of 2,000 idle branches without a quorum, although their logs were archived. Growing from 9 to 12 log nodes
moved 17,055 of the 18,000 logs. A pass copied the topology twice for each member, so it cost tenants × nodes.

## Where the state lives

| Option | Result |
|---|---|
| A field `Parked { lsn, term }` in the branch's record, after a fence in a new generation | Rejected on paper, for the first two counterexamples below |
| Two more kinds of log configuration: *sealed*, and sealed without members | Chosen. Members already redirect whoever has an older configuration, a restore's publication already compares configurations, and a removed member already keeps a tombstone. No request was added |

Counterexamples that shaped it. The first six are planted bugs.

1. **"Park if the generation still holds" loses commits.** An ordinary wake writes nothing to the catalog. A client could get the
   fence's generation, commit, and leave the record unchanged. So the record must say that no writer may start, and a wake must undo that.
2. **A fence and a head do not fix the end.** The third member can hold a frame that the quorum lacks. Its relay, or any later
   election with it, commits and archives that frame, past the parked position, where the next writer puts other bytes. Only a term that a
   quorum has adopted at the end outranks that frame. So parking wins an election, as a writer that writes nothing.
3. **A member from before can be a member again**, still with that frame. It discards its copy whenever the base changes.
4. **An old writer learns the new members from one that was reused**, and they have voted in no term. The base therefore carries a writer generation.
5. **The previous members can confirm a rolled-back member** that has since lost commits of the next ones. In a membership change
   they would redirect the inquiry; after a parking they may know nothing later. Nothing is confirmed under a sealed configuration.
6. **A sealed quorum keeps answering with the old head** after a wake elsewhere. Such a head counts only with a later read of the record.
   A restore needs no extra read, because its compare-and-swap is one.
7. **A wake while two nodes are down** would place the log on disks that may never return, which turns a safe branch into one that needs an
   operator. A wake first gets an answer from two of the chosen nodes. This one has a cluster test instead.

New branches do not start parked. That would add a catalog write between a creation or restore and its first query.

## The index

| Option | Cost | Result |
|---|---|---|
| Ask the log nodes for their logs | None in the store | Misses logs that were never written, so a drain could not know that it is complete |
| An object for each node and tenant | Five more writes for each wake, and one for each membership change | Rejected. The return of a zone concerns logs that are not on its nodes, so it would need the other index too |
| An object for each active tenant | One write and one deletion for each period of activity | Chosen. An event on one node still reads every active tenant |

Writing the entry before the record would close the gap of a crash between the two, and add a write's latency to every creation.
It is written beside the record instead, and a scan closes the gap.

## Rebalancing

Any placement that is a function of the branch and the nodes changes about 58% of the logs when each of three zones gains a
fourth node, unless the three choices are correlated, and names that sort differently break that. The planner instead starts from the present
members, and moves a log only while that lowers the busiest of the two nodes. It takes all three of a log's moves at once.

## Measurements

[docs/performance/fleet.md](../docs/performance/fleet.md#repair-and-parked-logs) has the run with 100,000 tenants. All runs shared a machine at a load average of 70 to 120.

| Change | Its own gain |
|---|---|
| Parking and the index | A pass reads 10,000 of 100,000 records. The loss of a zone changes 10,001 logs instead of 100,001 |
| A rate limit of 1,000 instead of 100 a second, and 1,024 changes at once | 3,001 logs in 11.7 s, where the old limit alone allows no less than 30 s. The controller's one task was then the limit |
| A task for each tenant, and one read of most tenants instead of two | 10,001 logs in 17.9 s, and 12,500 reads for a drain instead of 20,000. These two were not measured apart |
| One topology for many tenants, a binary search in it, and no ranking for a healthy log | With 3,000 tenants and 11,400 logs, a log node's restart stays pending for 4.7, 5.3, 5.9 and 8.1 s at 35, 165, 500 and 1,500 registered nodes. It was 3.6, 4.6, 13 and 52 s, on another machine. The added nodes are records of nodes that are down |
| The planner | 2,425 of 10,001 logs move, or 24%. The least possible is about 25% less the tolerance of 5% |

At the rate limit, 10,000 changes take 10 s. Reading 10,000 records, 128 at a time at about 35 ms each, should take 3 s, but took over 10 s.
The controller used half a core meanwhile, so waiting for the CPU is the likely cause; an idle machine has not confirmed that.
The drain's target needs that read to be fast, or an index for each node after all.

**Wakes during an outage of the object store**, for 20 suspended tenants with 20,000 rows each, and a limit of 10 s:

| The branches | Wake, read and commit |
|---|---|
| Not parked; caches intact, or the controller and proxy restarted, or the page node restarted | 20 of 20, in each case |
| Not parked; the page node's disk emptied | 0 of 20 |
| Parked; caches intact | 0 of 20 |

So parking fails every wake that a page node's disk would have served. All 20 woke once the store answered. Without an outage, the median wake took 112 ms
parked and 122 ms otherwise, and a new branch 81 and 67 ms. One run of 20 each cannot resolve one write of 20 ms.

**Checks.** Seven model checks and 3,650 seeds from 130,000 and 135,000 pass; 2,500 of them had 4,523 wakes. The planted bugs were tried in one build with a
temporary switch for each:

| Bug | First caught by |
|---|---|
| The log is not archived | Seed 130,001 |
| A fence and a head replace the election | Seed 130,757, which is past the script's 500 seeds. It plants the next one instead |
| No quorum has adopted the end | `commits_no_tail_of_a_minority_after_the_seal` |
| The last lease is not waited out | Seed 130,000, and `ends_the_lease_before_a_log_is_parked` |
| A wake since the seal is ignored | Seed 130,008 |
| A writer may use the sealed configuration | Seed 130,017, by an assertion |
| A member keeps its earlier copy | Seed 130,005, and two model checks |
| An earlier generation can win on the new members | Two model checks, and none of 300 seeds |
| The previous members confirm a member | `confirms_no_rolled_back_member_from_before_the_parking`, and none of 300 seeds |
| A cached record's position counts as the head | Seed 130,000 |

## Wrong guesses and failures

- The first pass ran in one task, like the earlier one. With the rate limit at 1,000 a second, it changed about 400 logs a second at a full core.
  Each tenant now has a task.
- The simulation reached no head of a parked log at first: its driver waited for a completion that had happened at the start.
  Only an expected event showed that.
- In the second large run, one of 10,000 established writers stopped as "fenced by term 1.2" after the reboot step. Its log was never parked, and
  no controller seemed to campaign above 1.1, so the first guess was its own term, after a member rejected its term map. That was wrong: a controller
  that has raised the writer generation does campaign for 1.2. See [bugs/tie-with-a-new-member.md](bugs/tie-with-a-new-member.md).
- `diff` wakes both branches, because it compares their present state on their own computes.
- The first fault scenario waited 30 s for a paused host before it parked a log. A host that is down is no longer asked.
