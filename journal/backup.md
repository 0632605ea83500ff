# The backup node

**Decision:** copy the archive, the layers and the catalog as they are, in dependency order, from a node outside the
primary's region. `docs/backup.md` has the behaviour.

## What to copy

| Option | For | Against | Chosen |
|---|---|---|---|
| The provider's bucket replication | No code | Unordered: in an earlier trial 5 of 16 tenants were lost or damaged. Copies deletions and damage | No |
| The log, with occasional images | About half the bytes (estimated) | A second ingest and compaction in the other region, or a long replay at recovery. Images of a week's window are most of the layers anyway | No. **Not built or measured** |
| The log and every published layer | Recovery rewrites only records. No PostgreSQL knowledge in the copier | Sends compaction's output too | Yes |

Manifests are copied once a minute, so most runs that live for seconds are never sent.

## Where the log comes from

Reading frames from the log nodes would give a lag near one round trip. But the backup would then cut its own objects, one for each
active log and interval, which is the same request cost as a shorter `--archive-interval`, with a second uploader to
maintain. Copying archive objects keeps both buckets' keys equal, which also lets the scrubber repair from the backup. The cost: the lag
reaches 11 s by default, and the aim of 2 s needs `--archive-interval 1s`.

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
