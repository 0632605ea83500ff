# A log node could not start on a full disk

**Found by** an independent model that filled log disks during an outage of the uploads.

**Symptom.** On a full XFS, all three log nodes exited at every start, also after the outage, so nothing committed. A node whose journal had filled
its disk and was then found damaged did the same on any file system.

**Causes.** Each start created the index's temporary file, which a full XFS refuses even if it is empty. And `journal.retired`, which nothing reads, kept the space of the next journal.

**Fix.** The first write of the index creates its file. A write that fails already left its chunk in memory. A start deletes a retired journal that exceeds the tenth of the disk
which the default budget leaves. Deleting it only after `ENOSPC` would have left the new journal a small budget.

**Cost.** An operator cannot examine a large retired journal.

**Tests.** `log_disks::` in the failover tests. The reproductions on real XFS and ext4 fail on 0.2.0.
