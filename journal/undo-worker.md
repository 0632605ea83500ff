# Undo in three crates and a process of its own

**Problem.** Undo and diff ran inside the controller, beside a failure detector whose pings time out after 200 ms. Up to 32 of them
could each hold 8 million row ranges, with no common memory budget. Their code was one crate in which the reading and the
executing modules imported each other, and nothing in it had a unit test.

## The crates

`undo-plan` has no runtime and no database client, which a test of its dependency tree checks. `undo-facts` reads, and
`undo-executor` writes. The move was mechanical: methods that did I/O on the planner's types became functions of the other crates.

The split is not a strict pipeline. Some checks depend on which rows the transaction has locked, such as whether a restored
child's parent is still the same row, so the executor calls readers and can start a snapshot compute while it holds locks.
Reading all of that beforehand would mean following every parent of every restored row, whether or not it was written since.

## The process

| Option | Why not |
|---|---|
| A child of the controller | It would still share the controller's machine, which has no tenant limits |
| A worker without credentials, whose sessions and queries the controller relays | Every row and every list of changes would still pass through the controller |
| A worker that reads the catalog itself | Failover, authority and leases would exist twice |

The chosen worker is a child of the branch's compute host. It gets the host's keys on its standard input, and calls the controller only
to start computes and to name page nodes. Its output uses the stream that also bounds its life, so a slow client blocks no such call.

It has a control group of its own with the values of the tenant's limits, as each snapshot compute does. So a tenant's total is a
multiple of its limit, bounded by four jobs for each controller.
