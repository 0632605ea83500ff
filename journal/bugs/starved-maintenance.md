# Expiries were late or lost

**Found by** independent models that tested at scale and the operator's tools.

**Symptom.** Expired branches kept acknowledging commits: when 2,000 expired at once, beside a long cleanup of their tenant, beside 100 deletions that kept failing, and after a controller's clock had stepped.

**Cause.** One queue started 32 tenants per poll, in name order, and ran one job per tenant, which included its cleanup. A job compared expiries with a later reading of the clock than the one that made it due. The cleanup clock was anchored to a controller's clock that was behind.

**Fix.** Expiries, fences, promotions and deletions have their own first-in, first-out permits, and precede the wait for a cleanup. Every due job is listed. A job's time is at least its due time, and the anchor follows only the log nodes.

**Cost.** Up to 128 urgent jobs run beside the 32 cleanups, and each job reads the tenant's record twice.

**Test.** `expiry_does_not_wait_for_the_cleanup_of_its_tenant`.
