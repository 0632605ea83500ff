# Allowed addresses, read-only branches and masked copies

Each is a rule in the catalog that a node with an outdated record must not bypass. None is on a hot path, so they were chosen by argument and by tests, and not by figures.

## Allowed addresses

A proxy reaches a running compute, and starts one during a controller outage, from a cached route of any age.

| Option | Result |
|---|---|
| Check in the proxy | Its cached route has the old list until something else fails |
| Write the list into `pg_hba.conf` | The compute wakes before the refusal |
| Revoke the writers at each change | Exact, but adding one office would end every production session |
| Treat the list as a credential (chosen) | The controller and the host check it. A change takes the path of a password rotation, which already marks the log against an outdated start |

The first design only marked the log. That has a hole: a host whose disk has a newer password verifier may start from an old spec, and would have used that spec's list.
So the list is stored with the verifier. The test kills the controller and restarts the host, with the old list in the proxy's cache.

"Until `compute restart`" was at first true only for direct sessions: pooled clients, replicas and instants all outlive a restart. A pool now checks its clients' addresses
in each new run of the compute, and ends as a whole, because PgBouncer may already hold a statement of that client. Replicas and instants end when the list loses a network, but not when it gains one.

Undo, diff and row history return rows through the API, so the list also applies to the tenant's tokens. It covers all of their calls, so that a later operation cannot be forgotten.

## Read-only branches

| Option | Result |
|---|---|
| `default_transaction_read_only` | Any session turns it off |
| Make the setting unchangeable | Drivers and `pg_dump` send `SET TRANSACTION READ ONLY`, which would fail too |
| Serve the branch from a standby, as an instant is | Admits only `owner`, and needs a controller for each connection |
| Turn the mode on again in hooks, and refuse each commit that has a transaction ID (chosen) | The second rule alone would let `nextval` through. The first alone would let 15's large objects through |

A change revokes the writer, so an open transaction cannot commit afterwards, and no cached spec starts a writable compute.

## Masked copies

Restricting the token was the obvious design, and is not enough: a preview's URL opens a session at any instant with no token at all.
So the limit is a field of the branch, which copies inherit. A reset by the tenant would have removed it while the preview's users kept their
password, so it follows the password. The token names its source by ID, because a nightly reset puts unmasked rows under the same name.

Three leaks remained after that. The tenant's `reset --at` could choose an instant before the masking, and a branch that was promoted over a preview brought its own unmasked past. Both are refused.
`ANALYZE` leaves the statistics of an empty table as they were, so `pg_stats` showed the values of a truncated one. A refusal alone would leave the owner on 15 no remedy but to
recreate the table, so the token's creation deletes those statistics.

## Reset

A reset is a copy and a promotion whose last write also moves the expiry and deletes the replaced branch. Following a replaced parent to its successor was
considered: two promotions back and forth make a cycle, and a promoted `main` would lead to itself. It refuses and names `--from` instead.
