# A first copy waited for a log object below the horizon

**Found by** an independent model, which deleted every object of a backup that the drill did not miss.

**How it showed.** The drill passed without the log object that ends at a horizon, and the recovery was exact. The recovered cluster's backup then never completed its first copy, so no tenant could be recovered again.

**Cause.** A first copy continues at the horizon by copying that object. Neither the drill nor the scrubber requires it.

**Fix.** If the object is absent, the node reads the primary's record again. Cleanup stores a later horizon before it deletes the object, so an unchanged horizon shows a loss, and the copy continues there.

**Rejected.** Requiring the object in the drill: a recovery does not need it, and a primary can lose it too. Continuing without the second read: after a concurrent cleanup, the backup could get a manifest that its log does not reach.

**Cost.** One read of the record, only while that object is absent.

**Test.** `first_copy_completes_without_the_log_object_that_ends_at_the_horizon`.

A gap inside the window [had the same effect](accepted-gap-stalls-backup.md).
