# Erasing a purged tenant from the journals

## Problem

A search of every file 75 s after a purge found a row's value in all three journals. A deletion only wrote a tombstone. A segment was overwritten when
it was used again, which on a quiet node is never. Frames were also in reclaimed files, in recycled ones ahead of the writer, in `journal.retired`, and on
nodes that had left the log and so got no deletion.

## Options

None but the last was built.

| Option | Judgement |
|---|---|
| A key for each tenant, destroyed at the purge | Encrypts on the commit path, changes the format, and leaves what earlier releases wrote |
| Rewrite the tenant's bytes within their sectors | The least I/O, but it overwrites acknowledged blocks of other tenants, on all three members at once. It needs a double-write file, and a lock against readers, who take a torn sector for damage |
| Zero every segment before it is used again | Doubles the journal's writes, and does nothing on a quiet node |
| Reclaim past the frames, then zero what lies outside the journal | Chosen. Reclaim is already crash-safe, and zeros are a valid stale sector, so no format changes |

## Details

- The start may lie inside a segment, so the open segment is split in memory and needs no padding.
- Other logs' unarchived frames first get 12 s, which exceeds the archive interval, so a healthy node copies none.
- Zeros ahead of the writer go backward from the last file. The writer takes one uncontended mutex per batch, and waits for at most one step of 256 KiB.
- Each step reads first. However many tenants are purged, each written byte is erased at most once.
- The node stores no progress. The controller's marker in the bucket outlives crashes of either, the retention window, and an earlier release on the node.
  A first design made the purge itself wait for the nodes, which would have forgotten a node that stays down for longer than the window.
- A branch's purge does not erase. Copies expire all day, and each would rewrite the states of every log.
