# A tenant whose name was reused was never copied

**Found by** an independent model.

**How it showed.** It was a documented limit: if the primary lost a record and its version, and the name was created again, the backup kept the lost tenant only.

**Cause.** The backup has one key for each name.

**Fix.** The lost tenant moves to `NAME-lost-TENANT_ID` before the new one takes the key. It is then an ordinary tenant that the primary lacks, for the copy, the inventory and the recovery.

**Rejected.** A prefix for displaced records, which each of those would have had to learn. Leaving the name with the lost tenant: clients use the new one.

**Cost.** The lost tenant's URLs and tokens have the old name, and do not work after a recovery.

**Test.** `backup_has_both_tenants_if_a_record_is_lost_and_its_name_is_used_again`, which replaces the test of the limit.
