# After a superuser's cut-over, another role failed without naming the cause

**Found by** an independent model.

**Symptom.** `--follow` ran as the database's owner, and a superuser's `--cut-over` was killed in its write stop. The source kept refusing writes.
The follower and the owner's `--abandon` failed with `nextval: reached maximum value of sequence`, from the application's event trigger.

**Cause.** Only the role that stopped the source can reverse that, and nothing checked the role. The superuser's `--abandon` restored the source exactly.

**Fix.** The resumption first checks the owners of the import's functions, and names the role to use. The manual asks for one role in all three commands.
The owner's follower still cannot resume such a source, because PostgreSQL denies it.

**Test.** `cut_over_of_a_superuser_stops_read_write_sessions_until_it_fails_or_is_abandoned`.
