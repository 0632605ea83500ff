# A commit record above 256 MiB restarted the compute

**Found by** an independent model that compared the documented limits with the design goals.

**Symptom and cause.** A frame ends on a record boundary and holds at most 256 MiB. A transaction with 17 million catalog invalidations
stopped the log writer, which ended every session of the branch and emptied its unlogged tables.

**Fix.** The shim computes the record's size before the commit, and fails that transaction alone.

**Rejected.** Larger frames: earlier log nodes refuse them, and one record would exceed the memory budgets.

**Not covered.** Over 67 million subtransactions with their own IDs, because the abort record lists them too.

**Cost.** A record of 248 to 256 MiB is now refused as well.

**Test.** `oversized_commit_record_fails_only_its_transaction`.
