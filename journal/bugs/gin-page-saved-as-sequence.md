# A suspension gave a GIN index an outdated page

**Found by.** An independent model that tested the PostgreSQL side.

**Symptom.** After a clean suspension, a GIN index above 46 MB missed 16 of 550,000 rows. Later inserts damaged the
logged page too.

**Cause.** A sequence was recognized by 0x1717 in 8 bytes of special space, where a GIN or pgvector page has a
block number. So the left sibling of block 5911 was pinned for good. After its split, the shutdown checkpoint's
write was discarded, and the saved state kept the older version.

**Fix.** Only block 0 can be a sequence, and no write of block 0 is discarded. What a state can hold therefore no
longer depends on a page's content. A start ignores the other blocks of logged main forks in a state, because
existing states hold them.

**Rejected, and wrong guesses.** A longer magic number: an inner GIN page can match all 8 bytes. Correcting only
the test: the pages in existing states would then override every later version. Discarding no write at all would
make each suspension write all dirty buffers.

**Cost.** A shutdown writes one more page for each relation whose first block is dirty. An index that an earlier
release changed while it had the outdated page needs `REINDEX`.

**Tests.** `shutdown_writes::gin_page_that_resembles_a_sequence_is_current_after_a_suspension` finds 96 of 101 rows
without the fix. `index_pages_of_an_earlier_release_are_not_loaded` covers the load. Two states that 5a2e65e wrote,
one before the split and one after it, were opened with the fix, and the index missed no row.
