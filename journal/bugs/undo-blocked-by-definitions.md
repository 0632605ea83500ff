# A `NOT VALID` check or a routine blocked an undo

An independent model that tested the recovery tools found both.

| How it showed | Cause | Fix |
|---|---|---|
| Rows that were older than a `NOT VALID` check, and violated it, were conflicts | PostgreSQL applies the check to every write | If such a row returns, the transaction drops the check and adds it again |
| A dropped column of a `NOT NULL` domain did not return if a `BEGIN ATOMIC` routine read it | The column is filled as its base type, and a routine prevents the change to the domain | That routine, and those that call it, are created after the change |

We rejected hiding the check through a superuser's write of `pg_class.relchecks`. It needs no lock, but would be a new way for a tenant to write a catalog.

## Cost

The first takes an exclusive lock, gives the check a new OID, and scans the partitions on which it was validated.

## Tests

`rows_return_that_are_older_than_a_check` and `a_domain_column_returns_with_the_routines_that_read_it` in `undo_schema::expressions`.
