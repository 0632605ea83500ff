# An undo committed rows that the disk had damaged

**Found by.** An independent model whose temporary directory flipped one bit of a write.

**Cause.** The spool, which also holds the rows of `diff` and unread output, had no checksum.

**Fix.** Each extent's CRC-32C stays in memory, and a read that differs fails. A checksum in the file would accept a misplaced write.

**Cost.** One CRC for each write and read, and one map entry for each 256 KiB.

**Not covered.** PostgreSQL's own temporary files, for sorts and hashes, have no checksum.

**Test.** `spool::tests::refuses_an_extent_with_a_flipped_bit`.
