# A session at an instant is a standby with a grant

## Problem

Every look at the past took a restore: a branch, a log, an archive upload, a catalog write, and a deletion afterwards. Reports and dumps ran on production instead.

## The server

| Option | Result |
|---|---|
| The writable snapshot compute of an undo | It would acknowledge a client's commit, and discard it |
| That, with `default_transaction_read_only` | Any client can turn it off |
| Refusing writes in the shim | A list of every way to write |
| **`standby.signal` with no source of WAL** | PostgreSQL refuses them itself, and `pg_dump` knows standbys |

A standby refuses to start with lower limits than its control file names, which a tenant's `--max-connections` can be. It replays nothing, so the host zeroes those fields.
The build's self-test commits, so on a host that has not run it, a writable snapshot runs it beside the standby.

## The route

The time is in the user name, `owner.shop.main~TIME`. `options=-c at=TIME` was the first plan, but poolers and several drivers drop `options`, and a dropped
time would open the live branch without any error. A proxy of an earlier release refuses the user name. For the same reason the URL has an endpoint of its own: an
earlier controller would ignore `?at=` on `/url`, and return the live URL.

## The password

A writer's log quorum refuses a spec from before a rotation. This compute has no log, so nothing would refuse a cached route. Each connection therefore gets
a grant from a record that is read after it arrives. That costs one object-store read, which overlaps the compute's start, and makes new connections depend on the catalog, as restores do.

A deletion could have stopped these computes directly, but the catalog does not name their hosts, and recording them is the write that the feature avoids. The host polls instead.

A rotation at first left open sessions alone, as on a branch. But `bunting compute restart` does not reach these computes, so a session with a leaked password could read its instant for the rest of the window. The grant now has the password, and a renewal with an old one fails.
