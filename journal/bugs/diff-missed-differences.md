# diff reported no difference where there was one

**Found by.** An independent model that tested the recovery tools, and one that reviewed the design. The cases with
`regclass` values and with a partition's own indexes were found by reading, during the fix.

**Symptom.** "0 changed" for 40,000 rows of a partitioned table whose added column had different defaults, and for
5,000 rows after a partition's column was replaced or a virtual column got another expression. No rows for an
inheritance child of the new branch alone. No schema difference for statistics, publications, collations, text
search configurations, view defaults and aggregates. After a database's rename, a renamed column counted as dropped.

**Causes.** Reading only changed blocks assumes that equal bytes are equal rows, and checked that on the root's
columns alone. Children came from the old branch. The schema query lacked those catalogs. The common ancestor was
opened by the database's current name.

**Fix.** Each leaf must have equal column numbers and missing values, and be logged in both branches. A table with a
virtual column, or with a value whose text is another object's name, is scanned. Children come from both branches,
a table's definitions include those of its partitions, and the ancestor is opened by the database's OID.

**Rejected.** Matching a table by identity when another table has taken its name. After a migration that copies a
table and exchanges the names, that would compare the untouched original and report nothing.

**Cost.** Large tables with such columns are read in full.

**Tests.** `diff::rows_that_change_without_a_write_to_their_blocks_are_listed`,
`diff::a_rename_is_followed_in_a_database_that_had_another_name_at_the_branch_point`,
`exactness::lists_a_difference_for_each_kind_of_definition` and `generated::rows_and_scripts_agree_with_a_full_read`.
