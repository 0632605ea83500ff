# An import missed an altered view, purged late commits and left memberships

Found by a model that read the import.

**Causes and fixes.**
- The access check preceded the snapshot. Catalog versions are now compared before the check and after the snapshot. Repeating the check
  itself was rejected: it takes locks, and could wait for a statement that waits for `pg_dump`.
- The purge followed the last inspection. A recoverable deletion now ends all commits, and the purge is refused if one followed the inspection.
- Nothing revoked memberships. A failure now does, and then also drops a complete copy, whose restrictive policies rely on them.

**Tests.** `view_that_is_altered_while_an_import_starts_widens_no_access`, `failed_import_keeps_a_branch_or_a_role_that_follows_its_last_check`,
`failed_import_revokes_the_memberships_that_it_has_granted`.
