# A role that created an extension could not be dropped

**Found by.** An independent model that tested clients and SQL.

**Symptom.** After `REASSIGN OWNED` and `DROP OWNED`, `DROP ROLE` failed with "privileges for table spatial_ref_sys".

**Cause.** The preload library grants those privileges as a superuser, so no tenant role can revoke them.

**Fix.** After `DROP OWNED`, the library moves them to the extension's current owner. That also covers existing
grants, and costs one catalog query for each role.

**Tests.** `roles::creator_of_an_extension_can_be_dropped`.
