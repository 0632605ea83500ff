# The log protocol

## Problem

Four callers need agreement on one log: a compute's writer, a restore, a fence and a membership
change. The last three must work with no compute running, and must not hurt one that is: a restore
never changes its source, and an idle compute has no timer, so it cannot be asked anything.

## Relay instead of election

The starting design ran an election for an undecided tail "whose writer holds no lease and does not
answer". A controller cannot tell a dead writer from an idle or briefly paused one, and an election
kills either.

| Option | Cost |
|---|---|
| Wait for the writer, then elect | A timeout on every restore after a crash; fences a paused writer; every membership change fences an idle one |
| Members copy from each other | A second transfer protocol, and timers in the acceptor |
| **Relay under the existing term** | None new: the controller sends what the writer would have sent |

A relay's messages equal delayed copies of the writer's, which the protocol tolerates anyway. Restore,
membership change and the writer therefore share one `Replicator`. An election remains only for a term
that was promised and never finished. `replaces_every_member_without_fencing_an_idle_or_busy_writer`
shows the gain: three replacements, and the writer keeps its term.

## Other decisions

- **Positions carry their term.** With a bare archived LSN, a member that skipped ahead could
  acknowledge, to a superseded writer, bytes that this writer never wrote. With the term, an archived
  position is a snapshot that anyone may hand to any member at any time. Histories are pruned there,
  so they do not grow with restarts.
- **Members accept old configurations.** Rejecting them would force a new election at each change.
  Instead a reply names its generation, and a proposer counts only replies of its own. It forgets all
  acknowledgements at a change, because a member may have been removed, emptied and added again.
- **Members report lease remainders.** A fixed 1 s wait in the joint phase would cost 30,000 idle logs
  30,000 s of waiting in total. An idle log reports zero, and a never-used one needs a single query.
- **One lease slot.** A writer asks for a lease only once it is established, when all earlier leases
  have ended. For the same reason an established writer ignores a restarted member's assumed lease,
  so restarting one node while another is down does not add a second to the stall.
- **No query before a vote.** A refused vote costs no disk write and returns the term. A new branch
  starts in two round trips, and a restarted one in three.
- **No "unknown" vote.** The journal tells a torn write from damage by itself, and a damaged disk
  becomes a new member. That keeps a third outcome out of every quorum rule.
- **Retransmission only on reconnection.** TCP loses nothing otherwise, so an idle writer needs no timer.

## The commit path

An append encodes and writes to the three sockets on the caller's thread, without blocking. The task
that reads an acknowledgement calls the observer. Sending the commit position at once would double the
messages of a single client, so it waits 2 ms for the next append. That timer is never cancelled, only
found obsolete, so the commit path seldom touches the timer queue. Catch-up reads use ordinary calls, so
acknowledgements do not queue behind 2 MiB replies.

`cargo run --release -p log-client --example measure_commits`, two runs on a shared 32-vCPU VM with a
load average near 12, three journals on one virtual disk. These are profiling figures, not a benchmark.

| Frames in flight | Frames/s | p50 | p99 | Writer CPU per frame |
|---|---|---|---|---|
| 1 of 400 B | 2,805 and 3,656 | 321 and 252 µs | 0.9 and 0.6 ms | 96 and 79 µs |
| 32 of 400 B | 47,557 and 43,786 | 0.6 ms | 2 ms | 17 and 18 µs |
| 32 of 2,700 B | 30,273 and 27,849 (82 and 75 MB/s) | 1.0 ms | 3 ms | 22 and 21 µs |
| 4 of 32 KiB | 4,161 and 3,478 (136 and 114 MB/s) | 0.9 and 1.0 ms | 3 ms | 66 and 69 µs |

One synchronous write on that disk took 0.19 ms alone and 0.33 ms with three writers in an earlier
measurement, so a single commit is at the disk's limit. CPU time grows little with frame size, so it
pays to put all available WAL in one frame. An election on open streams takes about 1 ms.

## Bugs found

- **Seed 474: a writer waited for ever.** It won its election with a tail that one member held, and a
  membership change then removed that member. The same happens if that member dies. Safety was intact,
  so no model check saw it; the simulation's recovery check did, in 1 of 4,000 seeds. A starting writer
  now campaigns again when the transfer stalls. A fixed timeout would never copy a 256 MiB frame on a
  slow link, so it doubles.
- **By reading: a full disk was sent 8 MiB every 100 ms.** A member that has refused frames now gets one
  batch at a time until it accepts one.
