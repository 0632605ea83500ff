# A full Btrfs ended the log node

Left open by the model that wrote [the first fix](full-log-disk.md).

**Cause.** The journal added segments until the file system refused one. There, an overwrite of an allocated segment needs free blocks too.

**Wrong guess.** A Btrfs with mixed block groups and only large commits did not show it. The default layout with small commits did.

**Fix.** On Btrfs, ZFS and bcachefs, a new segment is refused as on a full disk unless the space of eight more stays free.

**Rejected.** Waiting for space in the write deadlocks, because reclaim must write first. `chattr +C` exists only on Btrfs, and turns off its checksums.

**Limits.** Another process or a snapshot that takes the reserve still ends the node, which loses nothing. `log_node_continues_after_its_disk_has_refused_an_overwrite` is the expected failure. Only Btrfs was run.

**Cost.** Up to 128 MiB of such a disk stay unused.

**Test.** `full_copy_on_write_file_system_stalls_the_writer_until_uploads_resume`. It is skipped without root, loop devices or `mkfs.btrfs`.
