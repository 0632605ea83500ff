# A failed start left its data directory

**Found by** an independent model that checked a record of clients' requests on three zones.

**Symptom.** Hundreds of directories remained after 20 s of failing starts, also after the tenant's purge.

**Cause.** The one removal raced with the killed server's last file creations.

**Fix.** The removal is repeated while it finds the directory not empty.

**Cost.** None.

**Test.** `directory_is_removed_although_files_are_still_added`.
