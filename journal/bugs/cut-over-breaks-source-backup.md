# After a cut-over, a backup role could not dump the source

**Found by** an independent model, before the stop of sequences was released. `pg_dump` by a role with `SELECT` on each table and sequence failed with "permission denied for sequence saved_16386".

**Cause.** The cut-over saves each sequence's state in a new sequence, which only the import's role could read.

**Fix.** The roles that can read a sequence get `SELECT` on its copy. A grant to `PUBLIC` was rejected, because it would disclose every counter.

**Cost.** One more statement during the write stop, for each sequence that another role can read.

**Test.** `import_cut_over::role_of_a_backup_reads_every_sequence_of_a_stopped_source`.
