# A backup that reports success can be recovered whole

## Problem

An independent model showed twenty faults in which the lag was 0 or the drill passed, and a recovery lost data. Most had one of four causes:
completeness was a flag instead of a derivation, an absent object counted as an empty one, something was discarded before its replacement
was verified, and a record could be newer than its log. `bugs/` has each fault.

## Where the evidence goes

The loss of a record or of a log's last object leaves no trace, so something else must say that it existed.

| Option | Outcome |
|---|---|
| In `backup/state` | Rejected. At 30,000 tenants, each node would read and write about 2 MB twice a second (calculated) |
| One object for each tenant | Rejected. It can be lost with the tenant, and doubles the uploads of every active log |
| One object for each of the 64 slots, and a bit in the state that says it exists | Chosen. A round writes only the slots that have changed, so at most 128 objects a second. The loss of the inventory is noticed too |
| Manifests and layers in it as well | Not needed. A record's horizon shows a missing manifest that matters, and a manifest names its layers |

No value in an inventory falls. A node that restarts after a loss would otherwise store the shorter log, and erase the evidence.
Release 0.2.0 refuses a state with the new field, and would advance the time without the inventory, so both wait for format version 4.

## One check, three users

The drill, `recover` and the backup node's audit call the same function. Only the drill verifies checksums.

`recover` checks before its first change, and stores the result. The first design checked each tenant after its drain, which is wrong twice: the bucket has been
changed by then, and a record from the log nodes asks for log that the backup never claimed to have. Such a record's changes are dropped, and are no damage.

The log nodes may still have what the backup has lost, but that shows only after they are frozen. So the operator first accepts the damage with `--skip-damaged`,
and a tenant is left out only if it is still damaged after the drain. A gap in a log keeps the tenant, because nobody can put that object back once the region is gone.

## The models

`backup::losses` adds the inventory to the model of the copies, and tries the loss of each object in every state. `backup_time` has one slot's time under peers, a fast clock
and new log nodes. It runs the production backlog and choice of the clock, but restates the round, which is in the crate with I/O. Neither has a split or the repair.
The cluster tests and the fault test's two scenarios after faults of the backup have those.

The first model refuted my claim that a backup without a loss always passes. If the primary has deleted log before it was copied, the backup has a gap from
the new manifests' arrival until the new record's. The layers cover it, so `--skip-damaged` loses nothing then. The property exempts that state.
