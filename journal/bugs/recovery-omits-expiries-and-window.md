# A recovery lost expiries, version copies and the retention window

**Found by** an independent model.

**How it showed.** A branch outlived its expiry by up to 42 hours. A recovered idle tenant's lost record was neither reported nor repaired. If the bucket lost `catalog/cluster` first, the recovered cluster had no window.

**Cause.** The backup has neither the schedule nor `catalog-versions/`, and the recovery wrote only one job. The replacement of a lost cluster record has a higher version, and displaced the backup's.

**Fix.** The recovery writes a job for each expiry, and each record's version. A cluster record without a known window takes that of the one which it replaces in the backup.

**Rejected.** Not copying such a record: the backup needs its destroyed disks.

**Cost.** One more write for each tenant and each expiry.

**Test.** `recovery_keeps_expiries_the_window_and_the_copies_of_versions`.
