# A cluster format version

## Problem

Catalog records were positional, and a rolling upgrade let an earlier program read and rewrite any of them. So no record
could gain a field, and new values were packed into old ones: a credentials version into the bits of a log
configuration's generation, a repair pass's state into a hash. The first caused a known issue: 16 missed revocations
counted as a password rotation. About 20 branches guessed whether a peer was old, and one of them made a tenant's token
useless in an outage whenever a controller was down.

## Where the version lives

| Option | Result |
|---|---|
| A field of the cluster record, announced in pings | Only controllers read that record, so an earlier page node or log node would start and write. The record can also be lost or restored alone, which would lower the version. Not built |
| An object of its own | No earlier program reads it, so it keeps none out. Not built |
| **The store's identity objects** | Every program since 5a2e65e reads them before it uses the store, and exits on an unknown envelope version. A new node has the version before its first request, and no message is needed |

A node polls the identity once a second, but only until it has seen the newest version, so a finished upgrade costs
nothing. It keeps the version in `store.identity` for outages. That file gets a new envelope too: an earlier program then
takes it as absent, and sends the store nothing but the reads that end it. During an outage it cannot learn why, so each
handshake nonce carries its sender's highest version, and other nodes refuse the connection. A new protocol version
would have needed a second connection attempt for every earlier peer.

## Two writes

The first design had one: check every node, then write. A controller can pause between the two while an operator puts a
node back on the earlier binary. Now the first write only keeps that binary from starting, and the version rises after a
second listing and round of pings. A node's value may lag, so it gates what is written, and never what is accepted.

## Records

From version 3 a record is MessagePack by field name, like messages. An unknown field fails the read. Keeping it for the
rewrite was rejected: a program that does not know a field cannot keep its invariants, and the version makes the case
unnecessary.

`version_2.rs` has frozen copies of the earlier types, and no conversion code: a record passes through the named encoding
in both directions. Before the rise a write converts back, compares, and fails unless version 2 holds the record exactly.
So a forgotten gate refuses a command, and loses no field.

**Failure.** The check for unknown fields, `serde_ignored`, accepts no array as a map's key. The first version wrote a
tenant's tokens as such a map, and could not read the record again. No upgrade test created a token. The tokens are now
a list of pairs, and a test reads back a record with every optional field in both versions.

## Values that stay packed or apart

| Value | Why |
|---|---|
| `catalog/operations/`, and the positional tombstone | A listing tells a tombstone by its size, which saves a read for each name |
| `catalog/requests/` | A list in the cluster record would need a bound and a rule for forgotten requests, and both forms until the rise |
| The request count in the cluster record's `version` | Log nodes order destroyed disks by that number, and a lost record's replacement must exceed it |

## Data that the bugs of 5a2e65e have touched

Tests built that release to write such data. They now open two stored clusters, so only one earlier release is built.
The commit that added `bugs-5a2e65e-*.tar.zst` has their writer, `bug_fixture_writers.rs`, which asserted each symptom on
the real binary. Its values repeat at long distances, so that a 46 MB index and three full journals fit in a few MB.
