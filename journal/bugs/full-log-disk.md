# A full log disk caused a permanent crash loop

**Found by** an independent model that tested the log.

**Symptom.** The file systems of the log nodes filled before `--log-disk-budget` did, in an outage of uploads. Two
of three nodes exited with ENOSPC, and again after every restart, although the outage had ended.

**Cause.** The lowered budget made relocation due, and nothing limited relocation. It outran the spare segments, so
the writer created a sparse one, whose write failed. After a restart that file counted as preallocated.

**Fix.** A segment that is added in a hurry is allocated with `fallocate`. Frames, state changes and relocation are
each admitted against the allocated end, with decreasing reserves (`log-node/src/space.rs`). A start allocates
sparse segments that an earlier release left, and deletes unused segments to get the space.

**Rejected.** Letting the writer wait for space would deadlock, because reclaim must write before it frees a segment.
Relocating part of a segment uses space and frees none, so relocation starts only if all of it fits.

**Cost.** Two more acquisitions of the store's lock per group commit; not measured. A copy-on-write file system
cannot reserve space, and has [its own fix](full-copy-on-write-disk.md).

**Test.** `full_file_system_stalls_the_writer_until_uploads_resume`, on three small tmpfs mounts. Without the fix
it fails with "a journal write failed: No space left on device". It is skipped where the user may not mount one.
