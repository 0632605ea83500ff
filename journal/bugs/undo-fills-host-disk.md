# An undo filled its host's disk

**Found by.** An independent model that undid the drop of a table of 1.6 billion rows.

**Symptom.** The spool grew past `--disk-reserve`, until the host could start no compute.

**Cause.** Its only limit was 64 GiB, and that was checked when it was reached.

**Fix.** Each append leaves the reserve free, or half of a smaller file system, so that a small `/tmp` stays usable. Before a table is read in full, about 250 of its blocks
are read as text, and two thirds of the extrapolated size must fit. The refusal has the commands of a restore.

**Rejected.** The size of the file is no estimate: bloat makes the text shorter, and compression makes it longer.

**Remaining.** Rows that are read by position are not sampled, so such an undo is refused when it reaches the limit.

**Cost.** One `fstatvfs` for each 256 KiB, and the sample for a table of 1,000 blocks or more.

**Test.** `limits::an_undo_that_would_fill_the_disk_is_refused`.
