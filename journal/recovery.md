# Recovery from the backup

## Problem

After the loss of the bucket, an operator had to restore and promote each branch of 30,000 tenants by hand, from a copy as of
one instant. An emptied bucket also made the log nodes exit, although they held the only copy of the last commits.

## A new branch ID, or the same one

The lost region may have written past the end of a backed-up log, and clients may have seen those LSNs.

| Option | Outcome |
|---|---|
| Park each log at its end, and wake it in place | Rejected. It reuses LSNs, so a commit's LSN in `history` or a replication consumer's position could mean two things. Layers that are ahead of the log would have to be cut |
| In place where the drain proves that nothing is lost, and a new ID otherwise | Rejected. Two ways, of which the rare one would be the less tested |
| A child of the old branch takes its name | Chosen. A branch point already is an exact cut that ignores the parent's later layers and log. Restores before the loss go through the lineage |

The costs: the lineage grows by one, logical slots become invalid also without a loss, and whatever is keyed by branch ID, such as
server logs, starts anew.

## At once, or at first use

Converting a tenant at its first use would make the command's time independent of the tenant count. But every reader of the catalog would
need the conversion, log nodes could not be released, and damage would surface days later. At once, a tenant with one branch costs seven
requests: its record, a listing of manifests, a root, a listing of the log, the last log object, a maintenance job and the new record.

The listing of the log starts at the manifests' durable LSN, not at the horizon. A week of one active tenant is 60 pages of keys.

`measure_recovery 30000` (an example of the crate `bunting`) took 30.6 s, and the first query was answered 1.6 s later. That is one run of a
development build on a 32-core machine at a load average of 65, with the local store's default latency and its files in memory. Each tenant had one branch and
12 kB of log, and no log node was left. It was not profiled.

## Catalog changes on log nodes

| Option | Outcome |
|---|---|
| Send the record before or beside its compare-and-swap | Rejected. Two controllers can send different records of one version, and nothing shows later which one won |
| Send it after the write, by the writer only | Rejected. Another controller can read the record and start a compute while the writer has died |
| Also by each reader that sees a version for the first time | Too costly: a restarted controller would send all active tenants |
| The same, unless the version's copy under `catalog-versions/` has reached it | Chosen. Each read fetches that copy anyway, and it is now written after the log nodes have the record |

A log node keeps one file for each key, outside the journal. Only the newest version counts, so the directory needs no budget.

## The drain

A member's commit position lags behind the acknowledgements, so the committed frames alone lose the last commits. The tail of a lone member cannot be
used, because a later term may have replaced it. So the tail comes only from the member that an election would choose. An interrupted recovery may have stored
the undecided tail of another quorum; the next one compares the overlap, and stops if it differs.

A frozen node drops requests. Answering `Deleted` would stop writers sooner, but other nodes act on that reply.

## The detectors of an old bucket

The aim was to replace them with the recovery epoch. None could go, because each catches a case in which nobody runs `recover`:

| Detector | Without it |
|---|---|
| Store identity | A log node with a mistyped bucket archives there, and trims. The epoch is a part of it |
| Claims | A new node joins another cluster's bucket. `recover` uses them to refuse a wrong backup |
| Probes | Half of a cluster runs on a copy of the bucket |
| Heartbeats | Nodes continue on a bucket that was set back in place, and reuse LSNs |
| Version copies | One earlier tenant record that is put back fences nothing |

The backup adds no sixth: it has no identity until it is recovered, so no node accepts it.

## What the fault test found

| Failure | Cause |
|---|---|
| After `lose-bucket`, `verify` reported layers that end below the horizon, in 2 of 4 runs | A record from the log nodes had a later horizon than the backup's manifests. No row was wrong, because the backup had the log. Such a record now keeps the backup's cuts |
| One branch had a lost interval after `lose-bucket` | Its log was parked while the backup node was down, before parking waited for the backup. `recover` reported the loss correctly |

## A stalled log node

On a machine that was short of memory, `lose-bucket` ended with a lost interval: one log node was destroyed, and `recover` took a second for lost after one
unanswered ping of 3 s. It now repeats a ping for 20 s, unless the connection is refused. A lost region whose addresses drop packets pays those 20 s once.
