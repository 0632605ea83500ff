# A `reingest` dropped the only other copy of a log object

**Found by** an independent model that checked [the verification of the log](reingest-destroys-intact-layers.md).

**Symptom.** A log object without another copy is damaged after the verification, and before its ingest. The branch stays unavailable, although the dropped layers have its pages.
After any other failure, the log has everything, and a repetition completes the command.

**Cause.** The rewind overwrites the manifest.

**Fix.** The layers were the object's second copy, so the command makes another before it drops them: it copies each verified object to `-copies/` under the log's prefix.
A repetition and the scrubber repair from there. Unlike the earlier manifest, that brings no wrong page back, and needs no new format.
The verification also missed the log that was archived while it ran, so a second pass follows.

**Cost.** The window's log is read twice and written once, also with `--since`, and takes twice its space until the command succeeds. Each cleanup of a log has one more listing.
What is archived during the rewind itself gets no copy, and relies on the log nodes' journals.

All designs that put the manifest back were rejected:

| Option | Verdict |
|---|---|
| Save the manifest, and put it back on a failure | Unsafe. A hold stops only cleanup. Compaction still deletes the runs that the rewind has kept, and at once the one that it has clipped at the horizon, so the saved manifest names deleted objects |
| Put it back only if all its objects exist | A scheduled deletion outlives its handle and can follow the check. It would also fail for most tenants whose horizon has moved |
| Never delete a run of an earlier assignment, and leave it to the sweep for orphans | After every failover, that space could stay in use for up to a window |
| The manifest names the saved one, whose objects are not deleted until the next cleanup clears that field | Looks exact. It needs a new manifest format, and the backup and the sweep of a split shard must accept that an orphan returns. It must also run only for damage, because it brings the wrong pages back |

**Test.** `reingest_repairs_a_log_object_that_is_damaged_after_its_verification`, and `copies_are_no_part_of_the_archive_and_are_never_damaged_by_it`.
The first replaces an expected failure that required the earlier manifest, and rewound by a request of its own, which makes no copy.
