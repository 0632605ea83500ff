# The undo of a dropped table with hash partitions by an enum failed

**Found by.** An independent model, beside an import.

**Symptom.** `ATTACH PARTITION` failed with "partition constraint is violated by some row".

**Cause.** The import was a wrong lead: it loads such rows through the root, and a dropped table alone returns. The trigger is that the enum is
recreated too. The hash of an enum value is that of its OID.

**Fix.** If an enum and the whole partitioned table return, and a hash key has a polymorphic operator class, the rows leave their partitions before those are attached, and
are inserted through the root. No command chooses the OID of an enum value.

**Cost.** Those rows are written three times.

**Test.** `definitions::hash_partitions_by_an_enum_get_their_rows`.
