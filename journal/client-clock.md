# A read needs no round trip

## Problem

[Term verification](bugs/frozen-host-reads.md) made every statement wait for two log nodes. The headline benchmark hid that, because each of its
transactions is one request. With 1 ms between zones, select-only reached 0.11 of stock PostgreSQL's rate. The roofline is stock's own rate: a read needs no message.

That entry says that a passed socket brings no information from another machine. This was wrong: most TCP segments carry the sender's clock.

## Options

| Option | Result |
|---|---|
| Trust the lease alone | No cost, and a stale read after a freeze |
| A cheaper verification | Built. It cannot beat the round trip |
| The client's TCP timestamps as evidence, and verification without them | **Chosen.** `--read-verification quorum` keeps the second alone, for users who reject the new assumption |
| Backends that exchange verifications directly with log nodes | Not built. It saves two of four wake-ups, but needs a credential for tenants' processes, and loses the batching of many clients |
| Polling instead of sleeping during a verification | Not built. It gains only when the log nodes are on the same machine |

[The figures](../docs/performance/reads.md) are from an otherwise idle 32-core virtual machine. With 1 ms, select-only rose from 0.11 to 0.97 of stock.

## Each change's own gain

| Change | Gain |
|---|---|
| The client's clock | select-only with no added delay: 2,824 to 5,286 tps with 1 client, and 41,488 to 128,170 with 32. The filter and the rule are within the shim's 3% of a backend's profile |
| A relay passes timestamps on | 0.05% of its statements verify, instead of all. Its own hop still leaves 0.65 of stock's rate |
| An early request, and a stream and a thread for renewals | Measured only together, beside other load, in one run of select-only: 4,868 to 4,925 tps with 1 client, and 20,336 to 24,219 with 16. Beside a bulk load, `SELECT 1` takes 1.3 times its idle median on the idle machine, where an earlier run had 16 times |
| Waking only the satisfied backends | Not measured alone. Before it, a backend used 77 µs of CPU for each verified statement with 16 clients, and 25 µs without verification |
| No verification for a lone `BEGIN` or a SCRAM challenge | Counted: one round trip less for each transaction, and two less for each login |

With `quorum`, a statement still has four wake-ups in series: the log thread, a log node, the log thread again and the backend. They cost about 170 µs on that
machine, as much as the statement itself, so the target of 0.7 is missed. The p99 beside a bulk load is 3 ms; its cause was not found, and the log thread, which also writes the frames, is the first suspect.

SQLAlchemy 2.1 with psycopg 3 confirms the share: 18 of 14,371 requests verified. Beside other load, its median request of about 20 statements took 6.7 to 8.4 ms
with `auto`, 12.4 to 14.0 ms with `quorum`, and 6.1 to 7.1 ms on one stock server without standbys.

## Decisions within the rule

| Question | Choice | Rejected |
|---|---|---|
| Which segments may be anchors | Those after which the filter's byte count equals the bytes read since the socket was last empty | Counting from the connection's start: one retransmission would end the evidence for good. Pairing a timestamp with the next request's arrival: it loses the think time |
| How the tick is known | An upper bound from the first reply to the anchor, which is used as the tick, up to 2 ms | Requiring 1 ms within 5%: that takes 40 ms, longer than many connections last |
| A freeze during that measurement | The lag that the log nodes' clocks show is added, so only segments from before a granted request count | Ignoring it: the model finds a stale read with a 4 ms tick and two freezes |
| The lease's duration | The shortest that is ever granted, 400 ms | The expiry minus the latest request's time: the two can belong to different requests, with a freeze between them |
| Which clients are on this machine | Own addresses, and segments that came through no receive queue | Addresses alone: a container has its own, and the same clock |
| When local clients count | All members are local | A local majority: the grant may have come from one local and one remote member |
| Counting requests | 64 cache lines | One counter, which all backends would write |

A renewal outside the journal's loop repeats the status of an earlier durable grant. With the current status, it would acknowledge frames that are not written yet.

## What failed

- A map descriptor with `BPF_F_RDONLY` cannot be mapped, because the kernel drops `VM_SHARED`. Every request verified, as designed, and only the test of the metric noticed.
- A TUN device with `IFF_NAPI` sets no queue ID, so the test's clients looked local. A veth with GRO does.
- The first model, with steps of 100 ms and every event ordered, did not finish in 8 minutes. With steps of 200 ms it has 15.7 million states, and finds all four planted bugs.

## The independent check

It froze a host and its clocks under 42 sessions: passed and relayed, simple and prepared statements, a lone and a pipelined `BEGIN`, an open
transaction, `COPY`, a request of many segments, and requests throughout the freeze. Only the clients whose own clock was stopped read stale data, and none with `quorum`.

| Find | Change |
|---|---|
| The assumption said that the two clocks do not stop *together*. A client that had stopped for 3 s just before a freeze of 3 s read stale data too | The guarantees state that. An anchor expires after 4 s, by when the tolerances fail every right clock anyway, so a longer stop hides nothing |
| The host's initial lag was read at the client's answer to the first reply, so a freeze in between was not added to the bound on the tick. A unit test with a 4 ms tick and two freezes shows it | It is read at the reply |

A rule without the host's term, client time plus the lease's age below the duration, would tolerate every stop that does not overlap the freeze. It was not built,
because each request after a pause of 400 ms would verify.

## Remaining distance

- Loading the filter takes 0.6 ms for each connection (under `strace`, beside other load). For a passed socket that overlaps the fork. A pool of loaded filters would hide it.
- A quick SCRAM client spans too few ticks, so its first statement verifies too. An origin in the TLS handshake would lengthen the interval.
- After a pause of a few seconds, the tolerances use up the lease, and one statement verifies.
