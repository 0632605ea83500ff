# A frozen replica exceeded its bound on staleness

**Found by** an independent model that froze machines together with their clocks under load. Its checker saw four such reads.

**Symptom.** A session with `bunting.max_staleness` lacked commits that were older than its bound, after its replica's host had resumed.

**Cause.** The bound was measured only on that host's `CLOCK_BOOTTIME`. 0.2.0 stated that as an exception, which is no fix.

**Fix.** The bound must also hold on the log nodes' wall clocks, two of which the guarantees already assume to be right. A request waits for a reading of two of them.
With `--read-verification auto`, the client's TCP timestamps replace that wait, as on a writer. [The design](../../docs/internals/replicas.md#bounded-staleness) has the details.

| Option for the default, `quorum` | Verdict |
|---|---|
| Trust the client's clock, because the session has accepted staleness | It has accepted a bound. If both clocks stop, the host's state is that of no freeze, so [no rule without a message is exact](stale-read-by-default.md) |
| Ignore the setting | Exact, but each request would wait for replay and for the writer's host, which the setting exists to avoid |
| Ask any one other machine | A zone's machines can be frozen together |
| Add the clock to the answers of a round | Changes the log's protocol. A ping has the clock already, also in earlier releases |
| Read two log nodes' clocks | **Chosen** |

**Cost.** By default, each such request waits for one round trip, which concurrent requests share. Without two log nodes it waits, and it used to answer until its bound had passed.
`a_replica_starts_beside_open_transactions_and_sees_every_acknowledged_commit` required that answer, which is the bug: the host cannot tell that case from a freeze.
It now requires that such a read waits without the log nodes, and needs no round with them.

The mean latency of `pgbench -S -c 1 -T 2` on a replica, in ms, beside 500 commits a second. The machine was saturated by other work and the builds differ, so compare only within a row.

| Build | No staleness | 500 ms |
|---|---|---|
| Before, release | 2.73; 1.40; 1.60 | 0.17; 0.06; 0.11 |
| After, the test profile, `quorum` | 3.98; 2.93; 2.38 | 1.76; 1.51; 1.17 |

**Tests.** `frozen_replica_keeps_its_bound_although_the_client_is_frozen_too` and `frozen_replica_keeps_its_bound_by_the_clock_of_its_client`.
