# An undo ignored its idempotency key

**Found by** an independent model that checked a record of clients' requests against the promises.

**Symptom.** A late repetition of an applied undo, with the same `Idempotency-Key`, committed again if the first one had been undone since, or if a row that it had skipped no longer conflicted.
No repetition returned the first call's changes.

**Cause.** The key only resolved the branch. The ledger recorded which changes were reversed, but not by which request.

**Fix.** An undo with a key writes its result to the ledger in its own transaction. A request looks for that entry before it reads the snapshots, and again under the ledger's lock.

Another independent model showed that a repetition after a promotion reached the new branch, whose ledger lacks the entry. So a request without `Bunting-Branch-Id` first stores its branch in the tenant's record.

**Rejected.** Keeping the result in the tenant's record, which cannot change atomically with the undo's commit.
The entry omits the list of conflicts, because a database's owner can read the ledger but perhaps not those tables.

**Cost.** One ledger row for each applied undo, also for one that reverses nothing, and two scans of the ledger. A controller of the previous release ignores the entry.

**Test.** `a_repetition_with_the_same_key_changes_nothing_and_returns_the_first_changes`.
