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

RESULTS
