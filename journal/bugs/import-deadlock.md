# A deadlock with a `TRUNCATE` failed an import

**Found by** an independent model that tested the latest fixes of the operator's tools.

**Symptom.** Six of six imports failed with `deadlock detected` while the source kept truncating two tables in descending OID order.

**Cause.** `pg_dump` locks in ascending OID order, and its failure ended the import without another attempt.

**Fix.** A deadlock of the dump's or the snapshot session's locks counts as one of the 20 attempts.

**Open.** A job that runs such transactions without a pause can deadlock with every attempt. Saving the tables does not help: `pg_dump` still locks them for their definitions.

**Cost.** Each deadlock delays the source's transaction by `deadlock_timeout`, and the server can abort that transaction instead of the dump.

**Tests.** `import_values::repeats_the_dump_after_a_deadlock`, and the expected failure `copies_a_source_that_always_locks_in_descending_oid_order`.
