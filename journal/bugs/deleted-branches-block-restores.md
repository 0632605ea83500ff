# Deleted branches kept a tenant from restoring

**Found by** an independent model that compared the documented limits with the design goals.

**Symptom and cause.** A deleted branch counts toward its tenant's limit until its purge. At 500 branches an hour, one tenant
reached the limit of 50,000 after 100 hours. Every restore then failed until the first purge, three days later.

**Fix.** The limit is 100,000, which holds eight days at that rate. The refusal says that deleted branches count.

**Rejected.** Purging the oldest deleted branch early breaks the promise that it is recoverable. Counting only live branches leaves the record's size without a bound.

**Cost.** Every change rewrites the tenant's record, which can now be twice as large. A longer window or a higher rate still reaches the limit.

**Test.** `restore_succeeds_after_a_week_of_500_branches_an_hour`, which writes 96,000 deleted branches to the record. Their repair and purge have not run at that size.
