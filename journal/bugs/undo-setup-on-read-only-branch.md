# `undo --sql` created a table on a read-only branch

**Found by.** An independent model that listed the branch's tables before and after.

**Cause.** A script needs the ledger, so the superuser created it on the branch. A refused `--apply` did so too, before its refusal.

**Fix.** The controller omits the set-up on a read-only branch. Refusing `--sql` there would also have refused the branches that have a ledger.

**Cost.** Without a current ledger, such a script fails and changes nothing. It must be printed again on a writable branch.

**Test.** `limits::an_undo_writes_nothing_on_a_read_only_branch`.
