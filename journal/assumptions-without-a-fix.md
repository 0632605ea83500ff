# Five losses and wrong results that are listed as assumptions

Each was reread for a fix. No code was written for any of them. One has no fix, and the other four have one whose cost nobody has measured.

| Case | Result |
|---|---|
| Two log nodes that were removed with `--confirm` keep running with an old compute, without the store and the third member | No fix keeps the promise that commits continue through an outage of the store with one log node down. Those nodes receive the same messages in both histories, so they must act alike. See [the last attempt](bugs/removed-log-nodes-confirm-each-other.md) |
| The bucket is replaced by a copy from the last 10 s, under running nodes | A log node trims on the store's word that it has an object. To notice every earlier copy, it would have to keep each log's last archived key, and compare it before each acknowledgement, which puts the store on the commit path. A comparison before each upload would report the gap, and bring no commit back. With a backup node, the backup has that log, and the scrubber can put it back |
| A controller is pointed at a copy of the bucket while every other node is down | If it has an empty data directory, it sees exactly what it sees in the documented return to one's own copy. Only a command that marks the copy, as `recover` does, would tell them apart, and it would break that procedure. A backup node [refuses such a primary](bugs/backup-of-primary-that-was-set-back.md) |
| An earlier tenant record is put back, and the newer version's copy was never stored | The evidence exists only on log nodes and hosts that have seen the newer record, and a parked tenant has none. A fix must store the copy before a change is acknowledged, and fail each read whose copy is unavailable. That adds a write to every restore, and a second partition of the store to every tenant's availability |
| A host has an older package of an extension than the one that wrote the data | PostgreSQL records no library version with the data. Recording the package's version at each start would allow a refusal, also for the many versions with equal formats, at each failover during a rolling package upgrade. Placement by package version would avoid most of those, and is the next thing to try |
