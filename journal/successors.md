# Losing a compute host in under a second

## Problem

In 0.1.0 a killed host cost one lease (1.05 s), and a paused one three ping timeouts (1.3 s) and a start.
Both needed a controller and a catalog write, so nothing moved during an object-store outage.

## Measurements

`BUNTING_ALWAYS_RELAY=true bunting bench failover --accounts 10000 --clients 16 --rate 1500 --duration 3s`,
on one machine with 32 shared cores. 0.1.0 is its release build, and the others are development builds.
Each figure is one run, in lost seconds. Without a fault, the same period lost 0.01 to 0.35.

| Version | Load average | Killed | Paused |
|---|---|---|---|
| 0.1.0 | 54 | 1.02, 1.04 | 1.56, 1.82 |
| Shorter lease and ping timeout | 82 | 0.98 | 1.13 |
| With a successor, not yet warmed | 166 | 0.95 | 1.31 |
| With a warm successor | 54 to 82 | 0.51, 0.56, 0.52 | 0.53, 0.61, 0.45 |

The loads differ too much to say what warming gains. With `--size 500MB --rate 1200 --during-store-outage`
the figures were 0.65 and 1.06. At `--rate 4000` the machine reached only 2,300 before the fault, so the
2.4 and 4.3 of that run are mostly its own backlog; the next commit came after 0.47 and 0.56 s.

For 18 minutes under `pgbench`, at a load average of 33 to 108, 268 random nodes were stopped for 200 to
284 ms, compute hosts four times as often as others. The writer kept its term and its sessions.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| The lease | A fixed 400 ms: a writer whose renewals take longer could never answer | Four recent round trips, from 0.4 to 1 s. An active writer renews 5 times a second instead of 2 |
| The successor's terms | The upper half of the writer's generation: hosts, proxies and holds identify a writer by its generation, and would each need a role | A reserved generation. The successor runs an ordinary spec, and recording a takeover is an ordinary move |
| Detection | Silence alone fails on a partition between the two hosts. An expired lease alone fails when paused log nodes resume | Both, counted in ticks |
| Finding the successor | A proxy's cached route usually predates the designation. Asking all hosts costs hosts times routes | The successor tells the proxies |
| Replacing a dead successor | A new generation would restart the writer. A time limit fails if the successor pauses between its check and its vote | The dead one stays listed until the next start |

## What was easy to miss

- A rotation skipped a branch whose generation had changed, because a new writer starts from a new
  spec. A successor starts from an old one.
- A successor can die after one vote. That vote fences the writer, which the catalog still names, so
  every start asks the listed successors first.
- A suspension releases the lease, and the host may then exit. A takeover at that moment could
  discard unlogged tables that are not uploaded yet, so a reply of "stopped" disarms the successor.

## Checks

The model with a rollback, a restart and a retirement of the successor has 21,739 states, and the one
with a fence 5,316. Seeds 500 to 3,999 passed, with 19,367 takeovers.

| Planted bug | Caught by |
|---|---|
| A writer confirms a member without an attestation | The model, and `roll-back-takeover` with 62 violations of durability; not by 300 seeds |
| A restarted process attests for its predecessor | Seed 4 |
| A retired successor campaigns | Seed 12 |
| A successor that cannot attest is removed | Seed 265 |
| A move reuses a reserved generation | Seed 1 |

## Restores during a fault

`--rate 300 --restore-interval 300ms`. With a few dozen restores per fault, p99 is the slowest one. The
medians were 104 to 159 ms.

| Fault | Slowest restore |
|---|---|
| Log node paused | 0.31 s |
| Page node killed | 0.84 s |
| Compute host paused | 0.99 s |
| Page node paused, with no standby | 1.23 s |
| Controller paused | 3.07 s at first; then 0.73 and 0.63 s, at an interval of 150 ms |

The restore request already left a paused controller early. The command also reads the source branch,
and that request did not.

## A lagging writer and a branch's creation time

Five of 3,500 seeds had failed the simulation's restore check, which was then relaxed. The check was
right. A restore at or before the creation time searched only the archive, so it omitted a commit with
an earlier stamp until that was archived. It now reaches the head, and the strict check passes the same
seeds. Without a quorum it cannot, so a writer also waits until its clock has passed the creation time.

Two restores to one instant could still differ, for two reasons.

- A lagging writer's clock had not reached the instant. Waiting for the permitted skew would add 500 ms to every
  restore to the present. The controller's pings already bound each host's clock, so it waits only for the measured lag.
- A commit is stamped before it reaches the log, and no wait bounds that delay. The catalog therefore keeps each
  copy's instant, and a later restore to it takes the same cut. A deleted copy's record lasts for a retention window,
  and so for as long as the instant is restorable.

## Revocations in the simulation

The seeds also delete, promote and rotate passwords while successors take over, and a successor starts from its writer's record.
The catalog changes, the fences and the distribution of a password are production code; the request handlers around them and a
promotion's sequences are not simulated.

The first oracle failed on seed 829, wrongly. It fenced the successors of a record that it had read before the change, but one had
retired unused meanwhile, and the promotion had reused its generation. It now takes the record that the compare-and-swap replaced.
Then 5,000 seeds passed, with 1,851 deletions, 2,083 promotions and 3,936 rotations of a branch that had a successor. A rotation
that ignores an unrecorded takeover fails at seed 73.
