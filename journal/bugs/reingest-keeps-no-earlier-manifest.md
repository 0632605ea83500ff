# A failed `reingest` does not put the earlier manifest back (open)

**Found by** an independent model that checked [the verification of the log](reingest-destroys-intact-layers.md).

**Symptom.** A log object without another copy is damaged after the verification, and before its ingest. The branch stays unavailable, although the dropped layers have its pages.
After any other failure, the log has everything, and a repetition completes the command.

**Cause.** The rewind overwrites the manifest.

**Not fixed.** These designs were checked against the code, and none was built:

| Option | Verdict |
|---|---|
| Save the manifest, and put it back on a failure | Unsafe. A hold stops only cleanup. Compaction still deletes the runs that the rewind has kept, and at once the one that it has clipped at the horizon, so the saved manifest names deleted objects |
| Put it back only if all its objects exist | A scheduled deletion outlives its handle and can follow the check. It would also fail for most tenants whose horizon has moved |
| Never delete a run of an earlier assignment, and leave it to the sweep for orphans | After every failover, that space could stay in use for up to a window |
| The manifest names the saved one, whose objects are not deleted until the next cleanup clears that field | Looks exact, and is the next thing to try. It needs a new manifest format, and the backup and the sweep of a split shard must accept that an orphan returns. It must also run only for damage, because it brings the wrong pages back |

**Test.** `reingest_puts_the_layers_back_if_their_log_is_damaged_after_its_verification` is expected to fail.
