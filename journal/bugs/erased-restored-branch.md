# A recoverable tenant deletion erased a restored branch

**Found by** two independent models, which tested the operator's tools and the log.

**How it showed.** A restore ran beside `tenant delete`, or its controller lost the response to the catalog write and
resumed while the tenant was deleted. After `tenant undelete` the copy, even a promoted `main`, answered "the log is
deleted". `verify`, rotation and drains then failed for the whole tenant.

**Cause.** An early start is settled by a write to the record. That write was refused for a deleted tenant, and any
refusal counted as "never published".

**Fix.** The write also applies to a deleted tenant's record. The branch is purged only if that record lacks it, or the
tenant's deletion is final. A read would not do: a delayed publication could land after the purge.

Erased branches stay in stored records, and their own commits cannot be recovered. A deleted log now counts as fenced,
marked and repaired, so such a branch can be replaced or deleted, and `verify` names it.

**Cost.** None measured.

**Tests.** `service/erased_branches.rs`. Both fail on 5a2e65e.
