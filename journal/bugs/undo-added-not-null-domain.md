# The undo of an added column of a `NOT NULL` domain was a conflict

**Found by** an independent model.

**Symptom.** The undo failed with `domain ... does not allow null values`, without any later commit.

**Cause.** The digest of an added column covers the rows that differ from its default. For a column without one, the query cast `NULL` to the column's type.

**Fix.** That `NULL` has no cast.

**Test.** `an_added_column_of_a_not_null_domain_is_dropped.scenario`.
