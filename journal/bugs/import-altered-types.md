# An import beside an `ALTER TYPE` copied wrong values

**Found by** an independent model that tested the operator's tools.

**Symptom.** A migration renamed enum labels, replaced an attribute of a composite type, or exchanged the names of two sequences.
The import succeeded with the old definitions and the new values: a city was in `county`.

**Cause.** `pg_dump` reads definitions in its snapshot, but formats values and finds sequences by the current catalogs. It locks neither types nor sequences.

**Fix.** The import compares those definitions too. A change before the dump has its locks causes another attempt. A later one fails the import, which
checks as soon as the dump ends. New labels, renamed attributes and composite types that no column uses do not count.

**Not detected.** A rename that is reversed before the dump ends.

**Cost.** One more short connection. The import also fails if the dump had already read the affected rows.

**Tests.** In `import_values`: cases of `copies_a_table_that_is_replaced_between_the_snapshot_and_the_lock`, and `handles_a_change_outside_the_snapshot_while_it_copies_rows`.
