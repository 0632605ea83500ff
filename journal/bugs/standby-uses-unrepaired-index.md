# A replica or a past instant used an index that the upgrade of 0.2.0 had outdated

**Found by** an independent model that checked [the repair](upgrade-keeps-changed-indexes.md).

**Symptom.** Text search missed rows at an instant before the repair, and on a replica before the writer's first start.

**Cause.** Only a writer marks those indexes invalid.

**Fix.** The start of a standby of an upgraded branch reads the repair's progress and the changed indexes at its LSN. If one is valid and unrepaired, an instant is refused, and a replica wakes the writer and starts again.
A temporary writable server answers, because an instant admits no superuser, and a replica runs no query before it follows the log.

**Rejected.** Turning index scans off: a session can turn them on. Refusing every unrepaired state: most branches have no such index.

**Cost.** A second server starts beside each standby of an upgraded branch, also after an upgrade by this release, which the record does not tell apart.
While a host of 0.2.0 runs the writer of such a branch, a newer host starts no replica of it.

**Test.** `replica_and_instant_use_no_unrepaired_index`.
