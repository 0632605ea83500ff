# Long compaction jobs, and database copies

## Compaction

A summary of 2 TB takes hours, and started from zero with its node. While it ran it held one of a few job slots, and
flushes waited for any running job at 60 runs. This was known from the code, not from a run at that size.

| Option | Result |
|---|---|
| Partition runs by key range, and compact one range at a time | Not built. A run's descriptor would grow with its size, and views, planning, expiry and repair would all change |
| Resume under a new run ID | Not built. Every descriptor, and every object key, would need a list of IDs |
| **Resume under the same ID** | Chosen. Only the manifest's root changes |

A checkpoint is the writer's state, with its open object: at most about 18 MiB every 20 s. The read-back takes as long as the
write, so it has checkpoints too. Objects past the checkpoint may exist already. Encoding is deterministic and writes are
conditional, so they match, or the job discards its output and starts over.

Reusing an ID breaks two earlier assumptions, both found by reasoning:

- An unpublished output belonged to one owner. Now the previous owner might publish it while the next one deletes it. So
  a job takes over the manifest before it adopts a checkpoint, and deletes only after it has published the checkpoint's removal.
- An object of a lower generation could never enter the manifest. Now it can, but only while a checkpoint names it.

Checkpoints also let long jobs take turns, so no job waits hours for a slot. In a test, a merge completes although each
owner may write only a quarter of its bytes.

## Database copies

`STRATEGY file_copy` logs one record. Ingest copied every page before it went on, so a restore after a copy of 5 GB waited 21 s.

A stored alias from the new database to the old one would make the copy free, but would pin the source's old state, in ancestors
too. Instead the alias lives only in a memtable, and its flush writes the pages. The horizon never passes the durable LSN, so
nothing needs a pin, and no format changes. It also replaced the memtable's spill file and partial appends.

After a copy of 5,000 MB, a restore took 131 ms, and a connection that read one copied row 169 ms more (one run, load average 70).
The flush still takes time in proportion to the copy and has no checkpoint. Ingest waits for it once the later memtables are full.
