# Moving out stopped the branch's writes, and then failed on a large object

**Found by** an independent model. An application's role owned a large object. The guide's first step passed, and its third failed with "permission denied for large object", after it had made the branch read-only.

**Cause.** The first step checked only tables and sequences.

**Fix.** It also lists the roles that own large objects and whose privileges `owner` lacks. It ignores grants on single objects, for which version 15 has no test function.

**Cost.** A branch that has granted each such object to `owner` needs the membership too.

**Test.** `moving_out::refuses_what_owner_cannot_read_and_then_moves_every_row_and_sequence`.
