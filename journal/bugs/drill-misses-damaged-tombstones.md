# The drill missed a damaged tombstone, and a damaged purge record stopped the backup's purges

**Found by** an independent model, which damaged one object of each kind in the backup.

**Symptom.** With a purged tenant's tombstone or its object under `catalog/operations/` damaged, the drill and `recover` passed, and `tenant create`
then refused that name. A damaged `catalog/deleted/ID` kept the backup from purging any tenant with a higher ID.

**Cause.** The check listed only the records that are larger than a tombstone. The purge pass returned at its first error.

**Fix.** The check reads what a creation of each purged name reads, which costs two requests for each name. `--skip-damaged` moves a damaged tombstone to
`recovery/damaged/NAME`, because it may be a truncated record, and deletes a damaged list of operations. A very late repetition of a request for the purged
tenant is then not recognized. The purge pass reports each failure and continues.

**Tests.** `damaged_tombstone_or_operation_list_is_refused_and_its_name_can_be_freed` and `damaged_record_of_a_purge_does_not_delay_the_other_purges`.
