# A restore was refused from the record of a purged tenant

Found by an independent model that tested [the previous fix](copy-refused-from-cache.md).

**How it showed.** One controller purged a tenant and created it again. On a slow store, another refused a restore as "past the last archived point".

**Cause.** A refusal of the time may come from a cached record, so that it also works in an outage. Here its cause was the old tenant's deleted log.

**Fix.** A refusal that a deleted log causes needs a current record.

**Test.** `restore_is_not_refused_from_the_record_of_a_purged_tenant`.
