# False conflicts of ordinary migrations

**Found by** an independent model that compared dumps before migrations and after their undos. The twin-branch test found the moved foreign key again (seed 1799613942209).

| Migration | Cause | Fix |
|---|---|---|
| `ADD CONSTRAINT ... USING INDEX`; an index or constraint of a partitioned table that a partition already had | The new object adopts the earlier one, and its drop removes both | The adopted object counts as dropped and created, so the undo builds it again |
| A column whose default is its domain's, and a later insert | The digest of the column's later values exempted only the column's own default | It exempts the domain's. That default is part of the digest, or an update to a later default would have gone unnoticed |
| After `branch upgrade`, a conversion or drop of a `NOT NULL` column of a parent | `pg_upgrade` gives each child's constraint its own name. It cannot be added after the parent's, or renamed | Children's constraints precede their parents' in inheritance too. A conversion that renames one recreates the parent's with it |
| `SET SCHEMA` of a table with a foreign key | It updates the key's catalog row, which then counted as recreated by the undo | A key whose OID existed before the commits is not recreated |
| `REINDEX CONCURRENTLY` of a constraint's or partition's index, and any change of the table | Only an unaltered table's indexes counted as rebuilt | So does an index with the same plain, unconverted columns, whose constraint and parent are kept |

**Rejected, without a trial.** Releasing an adopted index, or renaming an inherited constraint, by editing the catalogs in a superuser's function. No command of PostgreSQL does either.

**Cost.** An adopted index is built again under the undo's locks. A later change of a domain's default is a conflict for a new column that uses it.

**Tests.** The files of `undo_scenarios/cases/false_conflicts`, and `upgraded_catalog::undo_restores_the_not_null_constraints_that_the_upgrade_has_named`.

**Still open.** A parent's unique index that adopted a partition's unique *constraint* cannot be dropped without `CASCADE`, which the undo never uses. The case `constraint-of-an-index` is an expected failure.
