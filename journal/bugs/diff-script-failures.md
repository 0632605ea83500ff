# diff failed on valid tables, and its script omitted large objects

**Found by.** An independent model that tested the recovery tools. The last two rows were found during the fix, by
reading and by the generated test.

| Symptom | Cause | Fix |
|---|---|---|
| "relation does not exist" for a renamed table with a dropped column | Definitions were matched and written by name | Objects of the common ancestor are matched by OID, and have their old names while the definitions run |
| "could not open relation" for new hash partitions | The old branch evaluated the new branch's partition constraints | The new branch routes the spooled rows |
| "not unique or not sorted" in WIN1252 | The server sorted its own bytes, and the merge compared UTF-8 | The sort key is UTF-8 |
| "has no column" for a dropped generated column | It is created after the rows | Its values are not staged |
| An internal error if a renamed column has a dropped column's name | Both were staged as one column | Refused with both names, because only the user can choose another |
| A restored row referred to no large object | Large objects were not read | The script creates them, or skips the row if another object has the OID |
| The rows of one of two tables that match the same table were omitted | The second table's changes replaced the first's | Refused |
| A dropped column of an unlogged table was refused | An undo's snapshot lacks its values | A comparison has them, and omits that rule |

**Not fixed.** A staging table has two columns for each of the table's, so a script fails from about 800 columns.
`exactness::writes_a_script_for_a_table_with_1600_columns` is an expected failure.

**Cost.** The missing rows of a partitioned table are spooled twice.

**Tests.** The module `exactness` of `pg-diff` has a case for each row.
