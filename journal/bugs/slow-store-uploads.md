# With a slow object store, archiving made no progress

**Found by** an independent model that tested the log.

**Symptom.** With 20 MB/s to the store and a backlog of 300 MB, the log nodes sent 2.4 GB in 130 s and archived
nothing. Restores were refused. A latency of 11 s per write had the same effect on any upload.

**Cause.** Up to 24 concurrent uploads were each cancelled after 8.3 s. The timeout doubled, but the call's deadline
of 15 s cut the second attempt, and the next call began at 8.3 s again. Layer uploads had the same flaw at 30 s.

**Fix.** For uploads of log and layers, only errors count against the deadline, so the doubling continues. The client
remembers how long the last write of each size took. A member that takes over sends one object until it has advanced
the archived position, because the first member may only be slow. The whole case now takes 42 s, with the cluster's
start and the load.

**Cost.** A request that the store accepts and never answers is repeated later than before, after up to as long as
it has already hung.

**Test.** `uploads_that_take_longer_than_every_initial_timeout_are_confirmed` times out after 100 s without the fix.
No test in the repository covers the limit of one upload.
