# A cancellation lost cache invalidations, and the session then corrupted an index

**Found by** an independent model that tested the clients. The previous release has it too.

**How it showed.** A session had a table open while another committed a migration. Its statement timed out while it waited for an evicted catalog page. Its later
insertions skipped the new unique index, and its prepared statements ignored a new default, policy or partition.

**Cause.** PostgreSQL consumes an invalidation message before it applies it, and an error in between loses it. Stock PostgreSQL has that race for about a millisecond.
Here it lasted for as long as the page service stalled.

**Fix.** The abort of a transaction or subtransaction resets all catalog caches if the current request has consumed an invalidation, and has had a cancellation or a failed read.

**Wrong guess.** That an abort repairs the transaction's own invalidations. It repeats only those of completed commands, so a session kept a cancelled `ATTACH PARTITION`, as an independent
model that tested the fix showed. The reset now also follows in any transaction that has an ID (`session_forgets_its_own_cancelled_schema_change`).

**Rejected.** Never failing a catalog read: PostgreSQL would raise the pending cancellation at its next check, still inside the invalidation. Resetting after
every cancellation: the session would then need catalog pages again, often in the same stall.

**Limit.** Stock PostgreSQL's race remains for other errors, such as a `lock_timeout` on a catalog, and for a cancellation that an exception handler catches and that overlapped no wait.
Tables that the open transaction has created or rewritten needed [another fix](cancelled-ddl-in-savepoint.md).

**Cost.** After such an abort, the session rebuilds its caches and plans.

**Test.** `session_maintains_a_new_index_after_a_cancelled_cache_reset`, with and without an exception handler.
