# An undo bypassed a `NOT VALID` check

An independent model that tested the recovery tools found this. The exemption of rows that are older than such a check had caused it.

## How it showed

`--merge-columns` wrote a row that violated a check which all its versions had satisfied. A later, stricter check with the name of
an older one was bypassed too.

## Cause

The exemption depended only on the check's name.

## Fix

The expression must be the same too, and a merged row is never exempt. We compare the expression's tree without source positions and
binary casts: its text changes with a column's name, and its OID when an undo adds the check again.

## Cost

With `--merge-columns` and several groups of commits, no row is exempt.

## Tests

`undo_schema::expressions::only_an_old_version_is_exempt_from_its_own_check`.
