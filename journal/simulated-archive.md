# Simulating the log node's own archive and trim

## Problem

The simulated log node uploaded everything from its archived position in one object, one at a time, and no upload ever failed. It had no journal start.
The product's schedule and reclaim, on which "no trim above the archive" rests, ran only in a few service tests. The seeds with removed log nodes had no other fault of nodes.

## Options

| Option | Judgement |
|---|---|
| Run `log-node`'s `Store` and byte format in the simulation | The most shared code. But a crash could then cut only between batches, where the simulation cuts between any two records, and `Store` iterates over hash maps |
| A state machine for the schedule, and a generic async function for reclaim | Chosen. The schedule reacts to events in any order. Reclaim is a sequence whose order is the decision, so it reads best as straight code over a trait, like `control-protocol` |

Readers in the simulation still see the earliest trim that `AcceptorState::get_required_lsns` allows, which is the worst case for catch-up. Uploads read what reclaim has left.

## Invariants

The first version of the recovery check also required the history to contain the end. The fixture of format version 1 has frames without a history, so
that condition is checked only between consecutive states. Writing the checks showed that a malformed history, or an archived position that contradicts a commit, could
panic a log node or move its commit position back. No correct peer sends either; both are now refused.

## Results

Each planted bug was switched on by itself, and the seeds ran in order from 0, or from 110,000 for the last two.

| Planted bug | First failing seed | Violation |
|---|---|---|
| The archived position advances over a missing upload | 0 | A gap in the store |
| A timeout is taken for a lost response | 42 | A gap in the store |
| A failed upload is forgotten | 86 | No recovery |
| The uncommitted tail is uploaded | 0 | An upload above the commit position |
| No member uploads unasked | 0 | No recovery |
| Trimming does not wait for the archive, or discards later frames | 0 | The journal has lost an unarchived frame |
| The start moves before the flush; the state is not copied | 0 | The journal has lost a state |
| One relocation is assumed to copy every frame | 0 | The assertion in `release_log` |
| A removed node applies no missed fence | 110,284 | A stale read |
| The same, only for a log that it never held | Not caught by the few hundred seeds that were run | Its cluster test covers it. It is not in `scripts/plant-bugs` |

What went wrong on the way:

- The relocation bug first failed no seed. `RemoteHandle` keeps a task's panic for whoever awaits it, and no one did, so no assertion inside any simulated
  task had ever failed a seed. The scheduler now resumes the panic.
- Giving all removal seeds the other faults hid the missing fence: 600 seeds passed with it. The likely cause is that a rebooted node needs the third member for its
  confirmation. Seeds 110,000 to 114,999 therefore keep their earlier faults, and the later ones have all.
- Seed 110,135 reported a gap without a planted bug. The check had ignored that a horizon can pass the archived position, so that cleanup deletes an object
  before its confirmation arrives. It now starts at the highest horizon that cleanup has used.
- The new uploads change every seed's schedule. The seeds that tests pin for earlier bugs (48,770, 94,412, 112,369 and 112,441) are not known to reproduce those bugs any more.
  The last two are now in a range that must reach the fence of a log that the node never held.

A seed costs more: 100 seeds took 20 s of CPU time instead of 13 s, in one run of a test build on a loaded machine.
