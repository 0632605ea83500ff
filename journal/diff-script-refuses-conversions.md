# `diff --sql` refuses a possible conversion

## Problem

A script copies old values into the new branch. If that branch has converted a column or added one, the copied row needs the same change, and no catalog keeps a `USING` expression or, after a rewrite, a column's first default.
The script inferred both from the remaining rows, with up to three snapshot computes for each rewrite. Ten tests were expected failures. Two of them showed silently wrong rows: `USING abs(total)` where only the deleted row was negative, and `USING coalesce(total, 0)`.
Each earlier fix had added a guess, and three were reverted (`bugs/diff-script-*.md`).

## Options

| Option | Result |
|---|---|
| More evidence from rows | Cannot work. A conversion that changes only the deleted row leaves no trace in the others |
| Refuse unless the definitions are equal | Misses a `USING` that keeps the type |
| Also refuse if a branch has both a new file for the table and a new `pg_attribute` row for the column | Chosen. Every conversion does both, and the comparison with the common ancestor needs no history. It also refuses a `SET DEFAULT` beside a `TRUNCATE` |
| Accept when both branches show such a change | A guess: the two can have different expressions |

The log's provenance records then decide such a column: equal lists of converting statements, with equal settings, are accepted, and two empty lists too. The list counts only if it has the transaction that last changed the column, so an expired log proves nothing. The refusal prints the statements that a branch lacks.
A wrong guess: that `ALTER TYPE` updates only its own column's row. Recent minor versions also update every later column's (`pg_attver`), so without the log the refusal names more columns than were converted.

The refusal needs a next step that always works, also for a log that has expired or a redacted text. So the user states the missing fact: `--without-conversion` says that both branches have had the same conversions. Different types, missing enum labels and added columns stay refused with it, because they are visible.

A label that was added to an enum, a new generated column, and a new column in a table without missing rows need no value, and are accepted.

## Conflicts

The script skipped a row that violated a constraint, with a warning and exit status 0. It now is refused, or fails if the conflict arises later, unless `--skip-conflicts` is given, as in an undo.

## Large objects

`diff` reported no difference for a changed large object. It now lists them among the schema differences, which needs no new entry type in the API. Each is hashed in parts of 1 MiB, because `lo_get` fails above 1 GB.
Reading only the changed blocks of `pg_largeobject` would be faster, and was not built.

## Cost

A cast such as `integer` to `bigint`, and a constant default of an added column, worked before and now need the same statement in the old branch.
