# A full disk or a failed `open` emptied the unlogged tables

**Found by.** An independent model that adapted public bug reports about other systems.

**Symptom.** An idle suspension lost all unlogged rows if the disk was full, if the host was at its descriptor
limit, or if `openat2` was unavailable.

**Cause.** The shutdown checkpoint got the cache file's `ENOSPC`. The host opened `pg_control` once, with
`openat2`.

**Fix.** A shutdown write that the cache file refuses goes to memory, behind the cache's shared tables. The host
opens each path component with `O_NOFOLLOW`, and waits while it has no descriptor.

**Rejected, and wrong guesses.** Waiting for disk space would keep the branch down for as long as the disk is full.

**Cost.** One more descriptor for each compute. On a full disk, at most as much memory as its shared buffers, until
the state is saved. A shutdown that must create a WAL segment on a full disk should still fail; that was not
tested.

**Tests.** `host_resources::suspension_waits_for_a_free_descriptor`, which fails on 5a2e65e, and
`a_shutdown_write_reaches_the_host_on_a_full_disk`.
