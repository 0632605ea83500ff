# A caught-up slot expired after an analysis, or on an idle compute

**Found by** two independent models.

**Symptom.** A consumer confirmed every change. Autovacuum then analyzed the table, as it does before each idle suspension, and one window later the slot was lost.
So was a caught-up slot whose compute ran idle for a window.

**Cause.** A slot restarts before its last commit, which the horizon reaches. Only a start moved it, and only if it had confirmed every commit, including those without a change.

**Fix.** Backends note the end of each commit that may have a change, for each database. The slots' worker moves a slot that has confirmed the last one to a
position where no transaction runs, each second and before a clean stop. It does so under the slot's spinlock, so a returning consumer never finds the slot in use.

| Rejected | Why |
|---|---|
| Ignoring every commit of autovacuum | `ANALYZE` evaluates index expressions, which can write rows. The test has one |
| Letting the worker read the log | It reads a batch consumer's log twice, and a clean stop would wait for that |
| The last change in the page node's cursor | It changes a stored format and a message, and a deletion's record does not tell a catalog from a table |
| Counting no DDL as a change | `CREATE TABLE AS` and `TRUNCATE` have changes, and `test_decoding` shows every DDL commit |

**Cost.** Three atomic operations for each writing commit of a compute with logical replication, and up to two log records a second while a caught-up slot trails a commit.
`test_decoding` no longer shows the empty transaction of an `ANALYZE` that ran while the slot was free and caught up.

**What remains.** A commit that the slot had not passed at a crash counts as a change.

**Tests.** `an_idle_slot_passes_an_analysis_and_no_change`, and `only_a_slot_with_unread_commits_expires_with_its_log`, which now analyzes its table.
A recorded run on 18 with open transactions, `COPY`, partial confirmations, suspensions, crashes and 75 idle seconds in a window of 20 delivered 96 of 96 rows.
