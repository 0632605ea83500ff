# The backup node

**Decision:** copy the archive, the layers and the catalog as they are, in dependency order, from a node outside the
primary's region. `docs/backup.md` has the behaviour.

## What to copy

| Option | For | Against | Chosen |
|---|---|---|---|
| The provider's bucket replication | No code | Unordered: in an earlier trial 5 of 16 tenants were lost or damaged. Copies deletions and damage | No |
| The log, with occasional images | A third to a half of the bytes: the archive was 35% and 55% of what two runs copied | A second ingest and compaction in the other region, or a long replay at recovery. Images of a week's window are most of the layers anyway | No. **Not built**; `docs/performance/backup.md` calculates $37,000 a month against $69,000 |
| The log and every published layer | Recovery rewrites only records. No PostgreSQL knowledge in the copier | Sends compaction's output too | Yes |

Manifests are copied once a minute, so most runs that live for seconds are never sent.

## Where the log comes from

| Option | Lag | Against |
|---|---|---|
| Only the archive (the first version) | Up to 10.2 s | One damaged archive object, or an outage of the primary bucket, stops the backup while the log nodes hold that log |
| Only the log nodes | Up to 1.7 s | Five times the uploads at 3,000 active tenants (calculated). One log's reads are serial, so it catches up slowly |
| The archive, and the log nodes after `--log-delay` (chosen) | Either | The two buckets can divide a log into different objects |

## Holding the log

Making the archived position itself wait for the backup would have covered trimming, parking and membership changes at once. But a restore waits for
that position, so a stalled backup would have stopped restores. The backed-up position is separate instead, and only in a log node's memory: the journal's
format is unchanged, and a restart errs toward keeping.

Reclaim reads the trimmable position twice, to evacuate and to trim, so it must never fall in between. Switching the hold off while the budget is low would
break that. The node instead raises a second position over the oldest segment, and counts those bytes for the alert.

A membership change does not copy held log to the new member, which would need frames below the archived position in the protocol. A planned change waits instead.
A repair does not wait, because a missing copy of new commits is the larger risk.

## Finding changes

- Listing `log/` for 30,000 tenants each second costs too much. Log nodes know which logs end above the backed-up position, so
  the same call that releases their frames is the change feed. The records that they keep are the catalog's feed.
- A listing of records and manifests each minute catches what the feeds miss. Modification times have whole seconds, so a recently
  changed object is read once more in the next listing.

## The watermark

An acknowledged commit is below the *end* of two members, and need not be below any member's commit position. So a poll takes
the highest end. A tail that is later truncated would then be awaited forever, so each complete poll lowers the targets to
what it sees. A poll is complete unless two members of one log are silent.

One time for each node was the first design. It fails when nodes share the work: a node that takes over would have to lower its
time, and a dead node's time would hold all others. The state has one time for each of 64 slots instead, merged by maximum.

## The 5 s deletion grace

The primary deletes a replaced run after 5 s, and the trial needed a grace of an hour. Raising it costs storage in
every cluster. Instead the copier keeps verified runs across attempts, and copies the smallest first. Each retry has less
to copy as long as the link is faster than compaction. If it is not, manifests fall behind, and the lag rises only when a record's horizon passes them.

## Order

A manifest waits until the backup's log reaches its durable LSN. That is not needed for recovery, which continues
on a new branch anyway. It gives a restarted node a position from which to search for the log's end, instead of listing a week of keys.

A record waits for layers only if its horizon passes them, or after a reingest or a split. Always waiting would put a new
branch behind a summary that takes hours to copy.

## Deletion

Lists of deletion candidates were the first design, and keep no earlier roots. Snapshots of the roots do both jobs: what no
snapshot of the last three days names can go. They cost a listing of each tenant's objects a day.

## The model check

`simulation/src/model/backup.rs` has 7.9 million states with three log objects, and 671,000 with two and the backup's cleanup. Writing it, and reading the
first version for it, found the first three faults. A cluster test found the last.

| Fault | Effect | Rule |
|---|---|---|
| A record was written after one attempt to copy layers, whatever that achieved | If the primary had lost a manifest, the backup's cleanup deleted the only log | The backup's manifests must reach each horizon |
| A manifest counted as reached once the log had skipped past it | Layers without the log that ends at them | A manifest from before a gap is skipped |
| A log without a record counted as purged while only log nodes had the record | The log nodes released a new tenant's commits | No log is an orphan while a kept record is missing |
| A log counted as backed up before its tenant's first record was written | `complete_until` passed commits that no recovery would find | A position counts once the backup's record has the branch |

The first two are among five planted bugs, each of which fails the check within a minute. They were run as switches in one build. The last two lie in the
rounds, which the model does not have, and neither does it have a second node, a split or a reingest.

## A lost record whose name is used again

If the primary lost a tenant's record and the copy of its version, `tenant create` accepted the name. The new record started at version 1.
The backup ignored it until it passed the old record's version, and then took it for the successor of a purged tenant and deleted the old one.

| Option | Result |
|---|---|
| `tenant create` asks a backup node | Rejected. Creation would depend on the backup, or proceed without the evidence |
| The backup looks for the old tenant's objects in the primary | Rejected. A lifecycle rule that deleted the record deletes those too |
| A field with the version at creation | Not exact. A tombstone has 64 bytes and no room for it, and purging the new tenant is the operator's first reaction |
| An absent key starts at 2³² times the current second | Chosen. Tombstones and later tenants inherit the upper half with no new field, and the cluster record already did this |

The backup keeps the old tenant, does not copy the new one, and alerts. Putting the old record back is no way out: log nodes keep the highest version of a key.

## The tail of a former member

The independent recorded check saw the lag grow without end. A log node had returned with an unacknowledged tail of an idle log that it had left, and the backup awaited
the highest end that any node reported. Ignoring every node outside the known configuration would understate the lag whenever that configuration is outdated.
A report now carries its node's generation, and its tail is ignored only if a later configuration, read before the poll, lacks the node.
