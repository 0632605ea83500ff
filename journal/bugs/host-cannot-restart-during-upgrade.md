# A compute host could not restart during a `branch upgrade`

**Found by** an independent model. After SIGTERM, an immediate start exited with `Directory not empty`.

**Cause.** The children of `pg_upgrade` outlive the host for a moment, and add files while the new host removes their directory.

**Fix.** The start repeats the removal, as the end of a compute does. They cannot add a file once the directory is gone. Waiting for them at the stop was rejected, because a killed host cannot. It has no cost.

**Test.** `directory::tests::directory_is_reset_although_files_are_still_added`.
