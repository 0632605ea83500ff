# An unlogged bloom index was unreadable after a crash and in a branch

**Found by.** The model that fixed the GIN and BRIN pages, while it compared the pages of every access method.

**Symptom.** On PostgreSQL 18, each insert into the table failed with "read only 0 of 8192 bytes".

**Cause.** No record holds the page of a bloom index's init fork. A stock server writes it at its next checkpoint,
and the page service never had it.

**Fix.** Before a commit, the preload library logs each page of the transaction's new init forks whose LSN shows
that no record holds it. That covers any access method.

**Cost.** One buffer read for each page of a new init fork, and a second image where PostgreSQL logs a private copy
of the page. An index that an earlier release built needs `REINDEX`.

**Tests.** `access_methods::init_forks_are_identical_in_a_branch` fails on 5a2e65e.
