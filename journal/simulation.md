# Model checks and simulation

## Making the model finite enough

The model runs the real `Proposer` and `Acceptor`, whose states are far larger than a specification's.
It visits about 100,000 states a second on four threads of a shared, loaded machine. What kept it tractable:

- **Crashes and partitions are not actions.** A request may stay undelivered for ever, which covers them.
- **A reply arrives with its request**, except in one scenario. Delaying the proposer's next requests
  gives nearly the same executions.
- **Timers fire with the clock tick**, for the same reason.
- **The oracle checks every quorum in every state**, so a lost commit shows without running the
  election that would lose it. That saves one actor per scenario.

The largest of the nineteen checks, from `cargo test -p simulation -- --nocapture`:

| Scenario | States |
|---|---|
| A head, between two writers | 2,013,579 |
| Three terms | 1,785,569 |
| A fence, with leases and a restart | 1,077,098 |
| Replacing the only member during an election | 809,340 |
| Skipping to the archived position | 786,701 |
| Leases, a restart and a release | 568,692 |
| Branching against cleanup | 497,122 |
| A rolled-back vote, two writers and a confirmation | 431,280 |

Replacing one of three members is not explored with every link up. Cutting each proposer off
from one node leaves 38,689 states and keeps the case that matters, quorums that overlap in one node.
Lists of one member make the old and new quorums disjoint, and are explored in full.

Each round repeats a proposer's requests, and two rollback models at first did not finish in 100 s. Dropping
queries of past rounds, and starting the confirming controller only after the rollback, was enough.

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
move any other event.

That broke when flush and compaction moved to threads of their own: simulated time ran on while they
worked, so a seed could time out. The simulation now runs them inline. One difference remained between two
runs of 500 seeds, a single page read that failed in one and succeeded in the other, and it did not
recur in 3,500 further runs. The first response was to leave that outcome out of the digest, which hid the
problem. Putting every round of object-store writes into the digest made it frequent enough to study:

| Change, each on top of the last | Seeds whose two runs differ |
|---|---|
| None | 11 of 600 |
| The layer store's timers read Tokio's clock instead of the real one, and retries have no jitter | 6 of 600 |
| Its blocking tasks run inline too | 6 of 1,500 |
| The gate wakes tasks from inside the runtime | 0 of 4,500 |

The last cause was the least expected. A task that is woken from outside enters Tokio's global queue, whose
turn comes by a tick count, and that count depends on how long a blocking thread took.

## 100,000 seeds

Seeds 0 to 99,999 passed at commit e9f9aa5, in 21 minutes on twelve threads of a shared, loaded machine
(121 minutes of CPU time, release profile).

| Event | Count | Event | Count |
|---|---|---|---|
| Appends | 74,459,182 | Log node crashes | 1,279,949 |
| Writer starts | 1,436,795 | Power losses on all log nodes | 102,272 |
| Truncations of a diverged tail | 222,383 | Torn writes | 76,092 |
| Membership changes | 483,298 | Lost disks | 41,121 |
| Confirmations | 682,886 | Rolled-back disks | 320,405 |
| Branches | 242,282 | Partitions | 712,298 |
| Cleanups | 850,875 | Clock jumps | 203,766 |

## Wrong guesses

- The first failures, "wrong values", were the oracle's. A page node had read frames that a member
  knew to be committed, and the oracle had not been told. It now records each member's commit position
  as it changes, which is also a stricter check.
- Safety checks alone found nothing in the protocol. The one real bug, in `log-protocol.md`, came from
  requiring recovery after the faults end.

## Planted bugs

A Cargo feature would reach release builds through feature unification, and would put wrong code beside
the right code. `scripts/plant-bugs` edits a copy instead.

The seed numbers here predate [control-boundary.md](control-boundary.md), which changed every run.
500 seeds caught fourteen of the eighteen, and a model check each of the others.

| Bug | First failing seed |
|---|---|
| An election picks the longest log, whatever its last term | 86 |
| A member votes twice in one term | 1 |
| A member keeps a diverged tail | 1 |
| A member counts toward a commit before it holds the recovered tail | 4 |
| A new writer does not wait for the previous lease | 1 |
| A restarted member forgets the lease that it granted | 39 |
| A joint configuration needs only a quorum of the old members | 19 |
| A membership change does not wait for the old members' leases | 45 |
| The head is taken from the members' commit positions | 1 |
| A member accepts a commit time in the future | 1 |
| An unconfirmed member counts toward a quorum | 72 |
| A member is confirmed before it has caught up | 72 |
| A confirmation does not restore a forgotten vote | Model check |
| A reply from before a rollback completes a later quorum | Model check |
| A superseded writer confirms a member | Model check |
| A controller campaigns within the current writer generation | Model check |
| A branch is added below the horizon | 1 |
| Cleanup ignores branch points | 1 |

The four that only a model finds need a rollback between two particular messages, or two partitions at once.

At ff8b5535 the script caught 36 of its 37 bugs. Seed 265 had caught the removal of a successor that cannot attest, but changes of the protocol
move every schedule, and of the first 2,500 seeds only 841 still did. Seed 110,012 of `make test` caught it too. The script now also runs
the later ranges, and catches it there. `scripts/plant-retention-bugs` caught all of its 13, and their tests passed without a planted bug.
