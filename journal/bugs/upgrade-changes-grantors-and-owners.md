# After an upgrade, `REVOKE` had no effect, and extensions belonged to the superuser

**Found by** two independent models. `REVOKE finance FROM analyst` only warned, and the access stayed. `ALTER EXTENSION ... UPDATE` and `DROP EXTENSION` were denied.

**Cause.** `pg_upgrade` makes the bootstrap superuser the grantor of each membership from 15, and the owner of each extension. From 16 on, `REVOKE` removes only the caller's own grant.

**Fix.** The upgrade restores both from the old catalogs. A grantor without `ADMIN` cannot exist on 18, and becomes `owner`. It then compares every owner, privilege, role and membership, and refuses on a difference.
Making `owner` the grantor of everything was rejected, because a delegated administrator's `REVOKE` would have had the same fault.

A branch that 0.2.0 has upgraded is repaired at its next start. The progress is the comment of the superuser's role, and not in the tenant's record, because a restore can return to an unrepaired instant.
The old catalogs may be past the retention window, so `owner` gets those memberships, and each database's owner its extensions.

**Cost.** One more single-user server for each database in an upgrade, and one more session at each start of an upgraded branch.

**Tests.** `upgraded_catalog::upgrade_keeps_grantors_and_the_owners_of_extensions`, `upgrade_refuses_changed_indexes_and_changed_privileges` and `start_repairs_a_branch_that_the_previous_release_has_upgraded`.
