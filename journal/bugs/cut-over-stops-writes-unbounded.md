# A lock kept both sides from admitting writes

**Found by** an independent model. A `REFRESH` in the source stopped all writes for 38 s, and a reader in the tenant for 19 s.

**Cause.** Only the wait for the source's writers had a limit. `pg_dump`, the applier and the last statements in the tenant had none.

**Fix.** The known waits for a transaction end after 3 s. The whole stop has a deadline, at which a thread shuts the tenant's socket down and `pg_dump` is killed, and the source then resumes.
A signal has the same effect. `statement_timeout` alone was rejected, because a paused server does not enforce it, and `pg_dump` turns it off.

The tenant's last commit has no deadline: while its outcome is unknown, the source must not resume.

**Cost.** A stop that needs more than 20 s plus five dumps fails.

**Tests.** `import_cut_over::source_resumes_while_a_lock_of_either_side_blocks_the_switch` and `deadline::tests::timeout_ends_a_read_from_a_silent_server`.
