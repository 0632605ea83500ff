# An undo refused to recreate a table with `CHECK (state IN (...))` on a `varchar` column

The model that fixed the conflicts of `NOT VALID` checks found this with a variant of its test. The previous release has it too.

## How it showed

The undo of `DROP TABLE` or `DROP VIEW` failed as `irreversible` if a check, an index predicate or the view had such a list.

## Cause

PostgreSQL prints the list as a cast of an array, and parses that text to an array of casts. It also merges the `AND` of a leading `BETWEEN`
with the enclosing one. The undo compares each recreated definition with the original, and so rejected its own result.

## Fix

The statements get casts that keep the parser from both changes, and that leave no node themselves. We rejected a looser comparison: `ATTACH PARTITION`
compares a recreated partition's checks and indexes with its parent's, so the trees must be the same. The comparison ignores only the name
that the literal of `EXISTS (SELECT 'x' ...)` gets from its printed cast.

## Test

`undo_schema::expressions::an_expression_whose_text_parses_to_another_tree_is_recreated`.
