# Control state in the object store

## Problem

Branch creation and cleanup must exclude each other (500 branches an hour pin old positions while
horizons advance), any controller must serve any request, and 30,000 idle tenants must cost nothing.

## Options

| Option | Verdict |
|---|---|
| A PostgreSQL database for control state, as Neon has | Not built. It is a second durable system to replicate, and a fleet-wide failure domain. |
| One object per branch, with a lock for cleanup | Not built. A lock in an object store needs a lease, and a paused holder outlives it. "Is any child below this horizon?" would be a LIST, which is not atomic with the write that follows. |
| One record per tenant, replaced by compare-and-swap | Chosen. Adding a branch and advancing a horizon change the same object, so one sees the other. The model check in `simulation` explores that race. |

The cost is that a record grows with its branches, and that one tenant's changes are serial, at one
object-store round trip each. Changes that arrive during a write share the next one, so a burst of
50 restores takes two or three writes. `fleet-scale.md` has the figures for 5,000 branches.

## Decisions inside it

- **Nodes never read the catalog.** Controllers push *specs*. A page node that read the catalog
  would need it during an object-store outage and would poll it for each open branch.
- **The term carries the writer generation** in its upper 32 bits. With plain terms, a compute host
  that missed a failover could win the next election and fence the rightful writer, again and
  again. Now it loses every election, and promotion and deletion fence by the same mechanism.
- **A schedule instead of a scan.** A tenant that needs cleanup has an empty object under
  `catalog/due/`, named by its due time. One LIST finds all due work. Scanning 30,000 records an
  hour would be 8 requests a second for tenants that do nothing.
- **Tombstones for names.** Deleting the key looked harmless until the fault list's delayed writes
  were considered: a late DELETE would remove the next tenant of that name.
- **A fresh branch ID for each attempt of one operation.** Deriving the ID from the idempotency key
  was the first plan. Two attempts can find different cuts (`--at now`), and the first may have
  started a compute and written log under that ID.
- **Logs are created on first use.** Creating a branch then writes one object and calls no log node
  for the child, and a branch that is never opened costs the log nodes nothing.
- **Cleanup's clock** is the earliest of the controller's, the log nodes' median, and the previous
  value advanced at twice the monotonic rate. The design asked for a second clock; a jump that
  reaches all machines through NTP would defeat that alone.
