# An autovacuum blocked a cut-over

**Found by** an independent model. The command waited silently for over 60 s, and each attempt stalled the table's writers.

**Cause.** PostgreSQL cancels an autovacuum for a session that has waited for `deadlock_timeout`. The lock timeout of 200 ms ended before that.

**Fix.** The transaction first takes `SHARE UPDATE EXCLUSIVE`, for which no query queues, and waits past `deadlock_timeout`. It then takes the strong lock with the short timeout.
The publication and `--abandon` do the same, and a repeated wait is printed. A longer timeout for the strong lock was rejected, because the application would queue behind it.

**Cost.** About a second for each table with a running autovacuum.

**Test.** `import_cut_over::cancels_an_autovacuum_that_would_not_end`.
