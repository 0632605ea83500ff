# Control state that must outlive a process

## Problem

Controllers are meant to be stateless. Four faults, found one at a time, had the same cause: a fact that a
later decision needed was held in one process's memory, or nowhere.

| Fault | Missing fact |
|---|---|
| A moved compute kept serving, and `branch show`, `compute suspend` and a password rotation missed it | The previous writer is not fenced yet |
| A restarted controller placed a new log on a node that had been destroyed minutes earlier | How long each node has been down |
| A paused controller resumed after the client's retry, and rotated the password again. The password that the client had been given stopped working 3 s later | The request has already been applied |
| With no controller, a restarted compute host accepted a cached route's previous password | A rotation has happened |

## Options

| Fault | Option | Verdict |
|---|---|---|
| Fence | A task that fences 3 s after each move (5ca58c4) | Replaced. It died with its controller, and other controllers could not know of it |
| | Fence before every suspension and rotation | Not built. A rotation would need the log quorum of every branch |
| | Compare each running compute with its record, every 30 s | Not built. That is 100 reads a second for 3,000 active tenants, for a rare event |
| | **A fenced generation in the record, and a stored visit** | Chosen. It costs one PUT before a move, and one compare-and-swap 10 to 22 s later. Promotion and deletion use it too; their fences had been repeated at every visit, forever |
| Downtime | A copy prefers its source's members (22bcb6b) | Replaced. A new tenant has no source |
| | **The cluster record keeps when each lost node was last up** | Chosen. The write that starts a repair pass carries it |
| Repetition | Refuse if the password or branch differs from what the request first read | Not built. A request that waited in a socket buffer first reads the newer state, and would delete a branch or tenant that has taken the name |
| | **The record lists its last 1,000 requests** | Chosen. One function serves every such call. A tombstone hands the deletion's ID to the next tenant of that name, but not to the one after it |
| Password | Refuse a start from a spec that predates the host's process | Not built. No compute could start on a restarted host during an outage of the object store |
| | **The host stores the verifier of each rotation on its disk** | Chosen. A lost disk forgets it, so [the log records it too](#a-rotation-and-a-lost-disk) |

A promotion, a deletion and a drain run their fence at once, and record it in the background. Waiting for that
write would add a compare-and-swap to each command, and the stored visit covers its loss.

## A rotation and a lost disk

A host with an empty disk and a proxy with a route from before the rotation accepted the previous password. The only
other state that every start reads is the log quorum's.

| Option | Verdict |
|---|---|
| A rotation increments each writer generation, and fences | Not built. It ends open sessions, and no cached route could wake a compute after a rotation |
| A host with a new disk refuses every cached record | Not built. It stops tenants that never rotated |
| The rotation commits its version in the database | Not built. It would wake every suspended branch |
| Log nodes store the verifier | Not built. It needs a new journal format, or its own rules for membership changes and rolled-back disks. It alone would let the new password work in this state |
| **The rotation raises the configuration generation to 16 times its catalog version** | Chosen. The protocol already carries that number through elections, repairs and rollbacks, and no format changes |

The factor tells a rotation from a repair, which adds 2: a route that has missed up to seven repairs still wakes its
compute. The costs:

- A rotation needs the log quorum of every live branch, and makes a membership change in progress start again.
  That first waited for the next repair pass, which seemed harmless. The fault test then erased a second log disk
  3.4 s after the first, and a log that a rotation had deferred lost its quorum. The repair now repeats at once, up to four times.
- In the state that leaked, the branch does not start for any role until a controller has read the catalog. So it is
  after an interrupted rotation that has reached the log but not the host.
- The mark stops rising after 134 million writes of a tenant's record. Then only the host's disk knows of a rotation.

The first version marked each log right after its compute's update, and stopped at the first error. With 600 branches and
two of five log nodes down, 9 of 13 computes that had a quorum kept the previous password through two failed rotations.
All computes are now updated before any log is marked.

Reading this code showed a second leak, with no disk lost. The host copied its stored verifier into the first spec, and
a newer spec that still predated the rotation replaced it. A compute now keeps the two apart.

## The first connection after a late fence

A fence from a visit reaches only the log nodes, and an idle writer sends them nothing. Its host therefore admitted the
next client. That client's first request renewed the lease, the reply killed PostgreSQL, and the proxy had given the
socket away. The tests hid this by retrying; without the retry, three of them failed.

| Option | Verdict |
|---|---|
| The fence also stops the compute | Not built. It misses a host that is paused or cut off at that moment |
| Idle writers renew their leases | Not built. It costs messages for every idle compute |
| **The host renews an expired lease before it admits a client** | Chosen. The backend would have waited for the same round trip |

A connection that is admitted while a fence waits for the lease to end is still closed, like any other session.

## Names

A route is a name, and a proxy caches it. These faults let a new session reach a branch that no longer had
its name, where its writes would have been lost to the user.

| Fault | Fix |
|---|---|
| A controller resolved the name in a record from before a promotion. A failover then returned the current record, and with it the replaced branch's new generation, which no fence stops | The name is resolved in the record from which the spec is built |
| A deletion's fence was interrupted, and a new branch took the name before the visit had repeated it | A deleted branch holds its name until the record shows its fence. Whoever needs the name runs that fence first |
| The same after a promotion, which frees the promoted branch's name. Writes for a new branch of that name reached `main` | Both branches reserve their previous names in the same way |
| The same for a tenant: its tombstone was written before its computes were stopped, and the new tenant's URL reached the deleted one | A deletion increments every writer generation, and the tombstone follows the fences |

The check that found the last one found two more. A repeated `tenant delete` answered `not_found`, because it
looked for the tenant before its own request ID. And a host answered an outdated route with "the log is deleted", which
the proxy took as final although the name had a new tenant. That error now makes the proxy ask again.

## The wrong guess

Each catalog change was idempotent, and that was taken to make retries safe. It makes an immediate
repetition safe. A late one can follow another request, and then undoes it.
