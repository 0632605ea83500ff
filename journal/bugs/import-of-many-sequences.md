# An import of many sequences failed with "out of shared memory"

**Found by** an independent model that tested [the fix for `setval`](import-sequence-set-back.md), which caused it.

**Symptom.** An idle source with 10,000 used sequences could not be imported into a tenant with `--max-connections 20`.

**Cause.** One statement compared all copied sequences with the source's values, and kept a lock on each. The statement that sets saved sequences did so too.

**Fix.** Both run one transaction per sequence, as `pg_restore` does. The read in the source is unchanged, because `pg_dump` holds the same locks there.

**Cost.** One more round trip to the tenant per used sequence.

**Test.** `import::sequences::tests::advances_more_sequences_than_the_lock_table_holds`. Saved sequences are tested only in small numbers.
