# An owner password for each branch

## Problem

In 0.1.0 a tenant had one owner password, kept in the catalog so that a restore could not bring back a
rotated one. A CI branch's URL therefore opened production once `pr-1` was changed to `main`. Each
branch needs its own password, with no slower restore.

## Where the password comes from

| Option | Result |
|---|---|
| A random password and verifier in each branch record | Not built. About 160 bytes a branch, and a rotation runs up to 50,000 key derivations and must catch branches created meanwhile |
| A keyed hash of the branch's ID or name | Not built. Holders of a 0.1.0 URL know the key. An ID cannot follow a promotion, and a reused name would revive a password |
| **A keyed hash of a secret seed in the branch record** | Chosen. A rotation replaces one key, and a promotion moves one seed |

The compute host derives the SCRAM verifier while PostgreSQL starts.

## Where the verifier is

The first design, commit 6272cd2, ran `ALTER ROLE` at a copy's first start. We expected the key derivation
to be the cost, and that statement to be nearly free in a session that the host opens anyway. It was the
other way round. The comparison with stock recovery also failed on `pg_authid` at all 32 cuts.

The second design keeps the verifier in a file, and the shim's authentication hook runs PostgreSQL's
SCRAM exchange. A copy commits nothing, equals its source again, and contains no verifier. Its price is a
`trust` line in `pg_hba.conf`, so each host's self-test checks that a wrong password is refused.

Medians of 90 restores with a first query, alternating between three local clusters. These are debug
builds on 32 cores at a load average near 90:

| Design | The host's session | Restore and query | Its 90th percentile |
|---|---|---|---|
| 0.1.0 | 13.3 ms | 132 ms | 201 ms |
| `ALTER ROLE` | 21.5 ms | 150 ms | 217 ms |
| **File** | 12.7 ms | 137 ms | 211 ms |

In an earlier run, omitting the `SELECT` before `ALTER ROLE` gave 15.7 ms instead of 17.2, against 10.2
for 0.1.0. Three more runs of 0.1.0 and the file gave 130 and 144 ms, 138 and 157 ms, and 142 and 140 ms.
In the last two, the first connection took the same time within 2 ms. The command took 8 to 13 ms longer,
and `node list`, which involves no password, took 4 to 6 ms longer too. The builds also differed in
unrelated changes, so these runs do not attribute that remainder.

## The token scope

A check of the branch's name before the handler would be too weak. A retry of `branch create` resolves by
operation ID, so after a promotion it would return production's URL, and a promotion can also fall
between that check and a deletion. The check is therefore in the only function that builds a URL, and inside
each compare-and-swap. A list of permitted operations refuses any endpoint that is added later.

## Logs

The first test that searched debug logs for secrets failed: the PostgreSQL client library logs whole
statements at that level, and one of them then set the verifier. Its messages are capped at `warn`.
