# A DNS name for each branch

## Problem

A URL named any proxy, so nearly every session was relayed from a third machine. Each statement paid a second
round trip, and pgbench got 0.48–0.68 of the peer's rate. The sizing also had 33 machines only for proxies.

## The name

A wildcard certificate covers one label, of at most 63 bytes, and DNS ignores letter case. Tenant and branch names
have up to 63 bytes each, and are case-sensitive. Only the last option was built.

| Label | Objection |
|---|---|
| `BRANCH.TENANT` | Needs a certificate for each tenant |
| `BRANCH--TENANT` | Too long, ambiguous, and a query reveals whether a guessed tenant exists |
| The two IDs | A promotion gives a name to another branch ID, and the URL must stay |
| A random label with an index object | A second write for each branch, and a migration for those of 0.1.0 |
| **Keyed hashes of both names, with a tag** | Nothing is stored, but a controller must invert the tenant's hash |

The controller that issues a URL remembers the tenant's name, and the others ask it. Once all have restarted, one
listing of the catalog rebuilds the index. A label with a wrong tag causes no I/O and gets arbitrary proxies. With a
valid one, queries read a record at most once a second, and wait at most 250 ms for it.

Controllers serve the zone, because they already have the records and the nodes' health. A proxy would have to ask
them for each query.

## The order of addresses

The first address is the proxy beside the writer, and the second is beside its successor. DNS does not promise to
keep that order: a recursive resolver may rotate the records, and `getaddrinfo` sorts them. Several host names in one
URL would keep it, but not every driver accepts those. So the answer has three addresses by default, and
`--dns-address-count 1` suits a network that reorders them. Clients then leave a dead proxy only once the controllers
have detected it and the TTL of one second has passed.

The reordering is real. With the client and two proxies in one subnet, glibc returned the second address first,
because it shared a longer prefix with the client's. Every measurement therefore used one address.

## Result

pgbench from another machine got 0.95–1.06 of the peer's rate by the branch's name, and 0.33–0.50 through a proxy on a
third machine. On the 400-tenant mix, the proxies' CPU fell from 130 to 2 µs for each commit. In the fleet, 91,294 sessions
were passed and 1,781 relayed. [fleet.md](../docs/performance/fleet.md) has the runs.

## What stays relayed

A query changes nothing, so it cannot know that the wake which follows will move the compute off an overloaded
host. Sessions that open within two seconds of any move can reach the previous proxy, and are relayed until they end.

## SNI

The URL keeps the route in its user name, so it works with a driver that sends no server name, and after a change of
the cluster secret. The proxy compares the two routes by hashing, and asks a controller only when the user name has
none or another.
