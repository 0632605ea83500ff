# The deletion of large files stalled commits and reads

**Found by** an independent model, in 15 minutes at 15,000 commits a second.

**Symptom.** Every 50 s, commits waited 40 to 80 ms for the log quorum, and after a cleanup for up to 3.9 s.

**Cause.** On a file system with `discard`, freeing a large file at once keeps the disk busy. Every node did that: with cache files, value tables, spills, journal segments, spools and computes' directories.

**Fix.** One thread in each process [frees such space in pieces](../paced-deletion.md), once no descriptor can read it.

**Cost.** Space returns at up to 700 MB a second unless it is needed sooner, and each 8 MiB costs one synchronous write. A purged tenant's larger files lose their names at once, and their blocks some seconds later.

**Tests.** `removed_file_is_freed_in_the_background_and_counts_against_the_capacity`, and those of `writeback::release`.
