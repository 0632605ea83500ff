# A host that was frozen with its clock served stale reads

**Found by** an independent model that compared the documented assumptions with the design goals.

**Symptom.** A compute host was stopped, its successor committed a row, and the host resumed with clocks that had not
advanced. An open session then counted no rows.

**Cause.** Only the read lease guarded a reply, and a lease ends on the holder's clock.

**Options.** No local check works: such a machine has the same state as one that never stopped, and a passed socket
brings no information from another node. A successor that waits for its predecessor's consent cannot replace a dead one. So a reply
needs a message from the log quorum that is caused after the request. (The claim about the socket was wrong: see [the client's clock](../client-clock.md).)

| Design | Result |
|---|---|
| Verify before each `send` | Not built. A long result would move 8 KiB per round trip |
| Verify when a request arrives, during its execution | Not built. Every single-statement commit would send a second set of messages |
| Verify only outside transactions that have written | Not built. Such a transaction cannot commit, but its reads would still be stale |
| **Verify before the first output after an input, unless a commit record has been acknowledged since** | Chosen |

**Fix.** A lease grant already repeats the time of its request, so no message changes. The writer publishes the latest such time
that a quorum has granted, and a backend waits until it exceeds the arrival of its input.

**Cost.** One round trip to the log quorum for each request that does not commit, and three for a login. Reads stop with the quorum,
not up to 1 s later. Medians and ranges of three alternating runs of release builds, on one machine with 32 cores:

```sh
bunting bench --duration 5s --restores 2
bunting bench pgbench --scale 20 --script select-only,simple-update,tpcb-like --clients 1,32 --duration 3s
```

| Load | Before, thousand tps | After, thousand tps | p50 before, ms | p50 after, ms |
|---|---|---|---|---|
| The main job | 30.9 (29.8–33.4) | 30.1 (28.3–32.1) | 3.01 | 3.06 |
| simple-update, 32 clients | 16.7 (14.5–17.2) | 6.1 (5.7–6.3) | 1.82 | 5.11 |
| tpcb-like, 32 clients | 8.8 (8.5–9.1) | 3.7 (3.4–3.9) | 2.88 | 7.89 |
| tpcb-like, 1 client | 0.76 (0.65–0.82) | 0.37 (0.30–0.37) | 1.22 | 2.65 |

A transaction of several requests pays for each, and a log node answers only between its journal writes. In one run by an independent
model on a shared machine, the median of `SELECT 1` rose from 0.04 to 0.21 ms, and to 3.4 ms beside the tenant's bulk load.

**Test.** `frozen_host_answers_no_read_after_its_successor_has_committed`. libfaketime does not reach the host's direct calls of the vDSO, and a time
namespace's offset is fixed, so the test's library redirects the vDSO. The simulation checks each verification.

The added messages changed the simulation's schedules, and seed 100221 then reported an old password after a rotation. The model was wrong:
it gave a successor the password from its writer's start, whereas `WatchWriter` carries that of the later record which lists the successor.
