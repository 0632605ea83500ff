# Which deadlines need a clock that runs through a suspend

## Problem

`std::time::Instant` and Tokio's timers read `CLOCK_MONOTONIC`, which stops while a machine is suspended (clock_gettime(2)). A log node detected
its own pause with it. Two log nodes that slept while they were removed therefore skipped their removal check, and acknowledged a commit on a
branch that had been replaced. An audit showed it in 4 of 4 runs, with a preloaded library that stops that clock. The project's own frozen-clock
test stopped only the wall clock and `CLOCK_BOOTTIME`.

## Rule

A stopped clock measures too little. That is harmless for a wait of *at least* some duration, and wrong for anything that is valid for *at most*
some duration. The second kind uses `boot_clock::BootInstant`.

| Option | Outcome |
|---|---|
| Replace every `Instant` (about 300 readings outside tests and tools) | Rejected. Failure detectors and grace periods would count a suspend as time in which they observed something, which is the unsafe direction for them. Tokio's timers would still differ |
| Detect a resume, and restart the process | Rejected. A request can be served between the resume and its detection |
| One type for upper bounds | Chosen. It does not mix with `Instant`, so a comparison across the clocks does not compile |

## Audit

Changed to `BootInstant`:

| Site | Effect of a suspend before |
|---|---|
| `log-node`: pause detection, `serving_deadline` | A removed node served its old writer. Tested |
| `catalog`: the age of a cached record | A controller accepted a revoked token after its resume. Tested |
| `catalog`: the deadlines of retried writes | Further attempts began long after the request |
| `controller`: `JobDeadline` | A change could be written after the job that completes it had run |
| `controller`: the time of the last read of the cluster record | A new log could stay on a node that counts as drained |
| `controller`: `Clock::get_monotonic_time` (request clocks, fork deadlines, the age of plans) | A request's current time lagged by the suspend |
| `controller`: the cleanup clock; `node`: the store's clock | They lagged by the suspend, which delayed cleanup and fences, and refused relative times until the next reading |
| `node`: the heartbeat's epoch | A controller could continue its epoch on a bucket that a backup had replaced |
| `node`: the store check's pause detection | A failed check from before the suspend still counted |
| `api-client`: the delay since a call began | A relative time moved forward by the client's suspend |
| `log-node`: granted leases | Safe, because a lease was honoured for too long. Changed so that both ends of a lease read one clock |

The writer's lease, term verification and the shim (`log-client`, `commit-channel`) already read `CLOCK_BOOTTIME`, and now do so through the same type.

Unchanged:

| Site | Why it is safe |
|---|---|
| The waits after a token revocation and after a fence of returned disks; the propagation delay of a repair; a purge's grace period; the watch for late registrations | Lower bounds |
| Layer deletion grace, orphan sweeps, a page node's fenced shards | Lower bounds. Generations and compare-and-swap decide what may be deleted. A standby that outsleeps the grace gets an error, not a wrong page |
| History leases | They expire by the store's modification time, and an undo checks the horizon after its reads. A late renewal gives a refusal |
| Down times, missed pings, the silence before a removal, a successor's detector | They must count only time in which the observer ran |
| The proxy's routes and takeover announcements; a host's releases and polls | Hints. The writer generation and the log's term decide |
| The object client's and RPC timeouts | A write may be delayed for any time anyway, so nothing rests on them |
| The node directory's listing age, pacing, hedging, caches, metrics | No promise depends on them |

The first test of the revoked token passed with the old clock, because it listed branches, which reads the record again. It now lists tenants.

## What no clock covers

A virtual machine that is frozen together with `CLOCK_BOOTTIME`, or two nodes that run in a partition, observe the same as in an outage without a removal.
`node remove` therefore needs `--confirm`, the operator's statement that the node is off for good, unless each of its logs keeps a majority of members that are up.

| Rule | Outcome |
|---|---|
| Always require it | Breaks the routine retirement of a drained node, and teaches operators to pass it |
| Require it only for the second removal of a log's members | The first node can still run when the second one's disk is replaced, which needs no command |
| Require it unless a majority is up without the node | Chosen. It covers removals one after another, and of two nodes that are down together. The write of the cluster record checks again for a concurrent removal |

Without `--confirm`, the removal of a log node that is not drained reads every tenant's record once.
