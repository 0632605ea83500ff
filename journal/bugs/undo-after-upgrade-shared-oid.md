# After an upgrade, an undo left `regclass` values without their table

**Found by** an independent model, which compared dumps before random migrations and after their undos, on new, imported and upgraded branches.

**Symptom.** On a branch that `branch upgrade` had taken to 18, the undo of `DROP TABLE` succeeded, and a `regclass` value kept the old OID.

**Cause.** The ledger's entry for a recreated object was ignored while any object had its old OID, as may happen after a wraparound. But an OID is unique only within one catalog.
`pg_upgrade` keeps the OIDs of relations and types, and numbers functions, constraints and schemas anew from 16384, so a table often shares its OID with one of those.

**Fix.** An entry belongs to the catalog that has its new OID. Each `reg` type has its own map, from which only an object of the same catalog removes an entry. The entries are written by catalog too.

| Rejected | Why |
|---|---|
| Start the upgrade's OIDs after the old ones | Branches that are already upgraded keep their shared OIDs |
| Store the catalog in the ledger | The new OID tells it, also for the entries of earlier releases |

**Wrong guess.** A first version looked up only relations by their old OID, but `NOT VALID` checks have such entries too. An existing scenario showed that.

**Cost.** Three more catalog lookups for each entry. Not measured.

**Remaining, by reading.** `--exclude-table` also leaves out the change of a function or schema that has the table's OID, and lists it.

**Test.** `undo_recreates_a_table_whose_oid_the_upgrade_gave_to_a_function_too`.

**More of this kind,** which an independent model found by reading. Each now compares the catalog too.

| An object with the OID of | Effect |
|---|---|
| A table in `--exclude-table` | A function's or type's change was left out |
| An identity's sequence | A recreated function did not get its owner |
| An extension | The rows of that extension's tables were not restored |
| A rebuilt index, a dropped table, or a table or index that `diff --sql` recreates | It was misclassified as changed, unrelated or missing |

`undo_recreates_functions_with_the_oids_of_an_excluded_table_and_its_sequence` covers the first two. The others have no test.
