# An undo that recreated a foreign key took quadratic time

**Symptom.** The undo of `DROP TABLE customers, orders` with 5,000 and 25,000 rows took 23 to 51 s, and 1.5 s without the foreign key. Writers of the
tables waited meanwhile.

**Cause.** `refuse_rows` wrapped each guard in `EXISTS`. The planner expects an early match, and joined two unindexed temporary tables by a nested loop.
A guard normally matches nothing, so the loop ran to its end.

**Fix.** Every guard counts its rows, and so is planned for its whole result. `limits/restores_large_tables_with_a_foreign_key.scenario` has enough rows
that a nested loop exceeds the test's timeout.
