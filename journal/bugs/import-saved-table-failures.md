# A repeatedly truncated table failed two kinds of import

**Found by** an independent model that tested the latest fixes of the operator's tools.

**Symptom.** An omitted table with an identity column gave `relation "public.staging_id_seq" does not exist`. A `CHECK` that reads another table was violated.

**Cause.** Saved sequences were set regardless of the omissions, and saved rows were loaded before all others.

**Fix.** Only restored sequences are set. Rows that the server rejects are loaded again after the dump's rows, before indexes and triggers.

**Rejected.** Always loading them last breaks a constraint that reads the saved table.

**Open.** With lookups in both directions, the rows would have to be loaded in the middle of the dump's stream. That import fails.

**Tests.** `import_values::copies_a_truncated_table_with_an_unowned_sequence_and_a_lookup`, and the expected failure `copies_a_chain_of_lookups_through_a_truncated_table`.
