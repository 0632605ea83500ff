# An import acted on checks that had become outdated

**Found by** a model that read the import's code. Tests then reproduced both races.

**A schema change before the dump.** The import proves which grants are safe, and `pg_dump` takes its snapshot later. A view
created in between kept a grant that widened access. The proof now returns the OIDs of the views, functions, rules, triggers
and policies that it has read, and any other one in the archive fails the import before a row is copied.
Test: `view_that_is_created_while_an_import_starts_widens_no_access`.

A change that keeps the OID, such as `ALTER VIEW ... OWNER TO`, is still missed (expected failure:
`view_that_is_altered_while_an_import_starts_widens_no_access`). Three designs were rejected without a trial. A second proof
during the dump can deadlock behind DDL that waits for `pg_dump`. One after the dump needs credentials that may have expired.
A shared snapshot does not cover `has_table_privilege`, which reads the current catalog.

**A branch before the purge (open).** A failed import checks that its new tenant is unused, and then purges it. A branch
created in between is purged too. A fix needs the controller to make the check inside the deletion. Expected failure:
`failed_import_keeps_a_branch_that_follows_its_last_check`.
