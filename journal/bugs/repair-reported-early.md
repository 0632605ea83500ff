# `is_repair_pending` and `drain --wait` said that a disk could be taken when it could not

Found by independent models that tested the operator's tools and the log.

| Symptom | Cause | Fix |
|---|---|---|
| A script that replaced disks in turn lost two, and `BuntingRepairIncomplete` could not fire | A pass with nothing to plan counted as a repair, and the answer came from earlier pings | A pass ends as repaired or degraded. `node list` pings the log nodes before it says false |
| A deleted tenant's logs stayed unconfirmed | A pass that skipped them recorded the incarnation as confirmed | A degraded pass records none |
| `drain --wait` returned with 25 of 30 logs on the node | It accepted the state `down` | It waits for `is_drained` |
| A waiting `drain --wait` reversed `node undrain` | It polled by repeating the drain | It polls the list, and fails once the drain is cancelled |
| A delayed creation, or an undeletion, put work on a drained node | The last pass had listed the tenants before | The request moves that work, and discards the pass's result |
| Two drains together left too few nodes | The check preceded the compare-and-swap | It runs inside it |

The states of a pass are derived from the topology's hash, so the cluster record keeps its format, and controllers of the earlier release
still recognize a complete repair. A longer delay before the last listing would not cover a paused controller.

**Cost.** Repair is pending for as long as a member is down and has no replacement. A creation whose view of the draining nodes is
more than 2 s old at its end reads the cluster record once more.

**Tests.** `crates/bunting/tests/failover/drains.rs`.
