# Server logs, usage and audit records

A tenant could not diagnose a slow query, and an operator could neither bill nor tell who had deleted a branch.
Only the chosen designs were built. The rates below are arithmetic, not measurements.

| Data | Chosen | Rejected |
|---|---|---|
| Server log | Batches in the object store | Files on the host, which a move or a lost disk leaves behind |
| Usage | One object per run and hour, overwritten with its total, so a retry adds nothing. 3,000 computes make 10 PUTs a second | Counters in the tenant's record, whose writes would contend with restores |
| Audit | One object per request, written by the authentication layer, so that no route can omit it | An entry in the catalog update: an undo has none, and the record would grow without bound |

Writing the audit record first would add one PUT to every restore. A restore instead uploads it while it
finds its cut, and only its catalog write waits. The remaining cost was not measured.

The first meter counted the time between uploads. A host that was paused through a failover would have counted its
successor's time again, so it now samples every 2 s and caps each sample.

The cap was not enough: a partitioned host is not paused, and keeps sampling beside its successor. Durations cannot
be deduplicated, so a run now stores wall-clock intervals, normally one an hour, and the controller takes their union
for each branch. Clock skew between two hosts shifts a failover's overlap by that skew, but a branch's hour never
exceeds 3,600 s. Counting only under a valid lease was the alternative. It needs no clocks, but would make the bill
depend on the details of the lease and handover protocols.

The logical size is computed on request, from shard 0's relation directory at the log's head. It costs an idle tenant
nothing, and a request opens each live branch on that page node. Storing the size with a run's usage would avoid
that, but it would be up to 5 minutes old, and absent for a branch whose compute never ran.
