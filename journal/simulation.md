# Model checks and simulation

## Making the model finite enough

The model runs the real `Proposer` and `Acceptor`, whose states are far larger than a specification's.
It visits about 100,000 to 150,000 states a second on four threads. What kept it tractable:

- **Crashes and partitions are not actions.** A request may stay undelivered for ever, which covers them.
- **A reply arrives with its request**, except in one scenario. Delaying the proposer's next requests
  gives nearly the same executions.
- **Timers fire with the clock tick**, for the same reason.
- **The oracle checks every quorum in every state**, so a lost commit shows without running the
  election that would lose it. That saves one actor per scenario.

| Scenario | States |
|---|---|
| Three terms | 1,785,569 |
| A head, between two writers | 1,247,494 |
| A fence, with leases and a restart | 1,077,098 |
| Skipping to the archived position | 773,555 |
| Replacing the only member during an election | 670,575 |
| Leases, a restart and a release | 568,692 |
| Branching against cleanup | 497,122 |

Replacing one of three members with every link up did not finish in 25 s. Cutting each proposer off
from one node leaves 38,689 states and keeps the case that matters, quorums that overlap in one node.
Lists of one member make the old and new quorums disjoint, and are explored in full.

## Running asynchronous production code deterministically

The archive, the catalog and the layer store use Tokio tasks, blocking threads and random retry delays.

| Option | Why not |
|---|---|
| One Tokio runtime with paused time | Blocking threads and retry jitter reorder all processes |
| Replacing Tokio throughout the workspace | Every crate would depend on the substitute |
| Each call atomic | No compare-and-swap race, and no crash within a compaction |
| **A runtime per process, and a gate before each write** | Chosen |

A process's runtime runs only while the simulation drives it, so a pause is real and a crash is a drop.
An operation's simulated duration is drawn before it starts, so the order of its internal tasks cannot
move any other event. That order itself is not under the seed's control.

## Wrong guesses

- The first five failures, "wrong values", were the oracle's. A page node had read frames that a member
  knew to be committed, and the oracle had not been told. It now records each member's commit position
  as it changes, which is also a stricter check.
- Safety checks alone found nothing in the protocol. The one real bug, in `log-protocol.md`, came from
  requiring recovery after the faults end.

## Planted bugs

A Cargo feature would reach release builds through feature unification, and would put wrong code beside
the right code. `scripts/plant-bugs` edits a copy instead.
