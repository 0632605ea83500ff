# Running the controller's decisions in the simulation

## Problem

`Controller` had 138 methods that mixed decisions with sockets and clocks. The simulation had its own
restore, fence, membership change and cleanup, so no seed ran the code in which most late faults of
0.1.0 were found.

## Options

| Option | Outcome |
|---|---|
| State machines that return effects, as in `log-protocol` | Not built. A restore has two concurrent steps, four timeouts and a retry loop. Its order of steps is the invariant, and an enum of states would hide it |
| Pure functions for single decisions | Not built. The simulation would still have its own copy of the order |
| The whole controller on a simulated Tokio | Not built. The simulation has its own scheduler, and the REST API and PostgreSQL sessions add nothing to it |
| **`async` functions over an `Environment`** | The bodies moved almost unchanged, and the compiler generates the state machines |

Requests to compute hosts and page nodes use one generic method, so a new message changes no trait.
The cost: the crate still depends on `catalog`, `log-client` and `rpc` for their types, so Clippy keeps I/O
out of it, not the dependency graph.

## Results

Seeds 0 to 3,499 found no lost commit and no stale read. Five of them failed the first version of the
new check of a copy's cut. In each, a writer whose clock lagged had stamped a commit before its branch's creation, and a
restore to a time between the two left that commit out. The commit was made after that time, so the
copy is right, and the check now says so. The same restore includes the commit once it is archived:
within the clock skew after a branch's creation, two restores to one instant can differ. That judgement
was wrong, and [the strict check is back](successors.md#a-lagging-writer-and-a-branchs-creation-time).

The eighteen earlier planted bugs are still caught, the same four only by a model check. Eight are new:

| Bug | First failing seed |
|---|---|
| A restore uses an archive that ends before its time | 1 |
| A restore is published before its cut is archived | 0 |
| A restore searches only its source's own log | 1 |
| A fence is recorded without asking the log | 1 |
| A hand-over does not fence the previous writer | 0 |
| A writer generation is used without being published | 20 |
| A final configuration is published before its members have the log | 0 |
| A horizon is published before the layers are durable | 3 |

I expected the unpublished generation to lock the writer out, and so to fail the recovery. It passed
500 seeds, which had only 59 abandoned elections among 3,286 failovers that each publish a generation.
The simulation now checks that rule directly.
