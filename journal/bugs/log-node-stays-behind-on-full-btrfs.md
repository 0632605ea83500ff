# A log node stayed behind after its Btrfs had been full

**Found by** `full_device::full_copy_on_write_file_system_stalls_the_writer_until_uploads_resume`, in one of three full runs.

**How it showed.** After the outage, 60 commits of 1 MiB succeeded, but the first node did not reach the archived position within 100 s.
The journals had grown to 27 to 30 MiB on file systems with 31 MiB, although 8 MiB must stay free for overwrites.

**Cause.** The [check of that reserve](full-copy-on-write-disk.md) trusted `statfs`, which on Btrfs lags until the next commit. It counts neither dirty pages nor, for a while,
synchronous direct writes. A script that writes like the journal got `ENOSPC` while `statfs` reported 26.5 MiB; after an `fsync` of the test's filler, still 10.5 MiB.
So the reserve depended on the timing of commits. That the node then failed at an overwrite is inferred: it closed the writer's stream at the first large commit, and the test does not print a failure.
None of 50 repetitions failed, but their journals stopped anywhere from 22 to 29 MiB.

**Wrong guess.** That reclaim had stalled. The last warnings came from the other two nodes.

**Fix.** Before it creates a segment on a copy-on-write file system with under 16 GiB available, the node calls `syncfs` and reads the space again.

| Rejected | Why |
|---|---|
| Synchronize the test's filler | The journal's own writes are missed too |
| Allocate a probe file | It takes the space from a concurrent overwrite |
| Keep a reserve file, and delete it when an overwrite fails | Every write of the node would need a retry, and ZFS does not reserve space for `fallocate` |

**Cost.** One commit of the file system for each new segment in those last 16 GiB. Recycled segments need none, and ext4 and XFS are not affected. Beside 2 GB of another program's
dirty pages, the slowest of 250 commits of 512 KiB took 0.58 and 0.76 s, against 0.21 and 0.22 s in an earlier build (a loop device on a shared disk).

**Follow-up**, found by an independent model. While a slow `syncfs` held up preallocation, the append thread used up the spare segments, and then called `syncfs` too. It now does so only with
under 1 GiB available. With each `syncfs` delayed by 10 s through `strace`, on a Btrfs of 12 GiB, the slowest commit took 10.0 s in two runs before that change, and 52 and 37 ms after it.
No test covers this, because only a duration shows it.

**Test.** `segments_leave_space_for_overwrites_on_btrfs`.
