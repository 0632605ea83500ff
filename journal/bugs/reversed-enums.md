# Reversed enums and identity columns

A comparison of `pg_dump` before a migration and after its undo found three bugs.

| Symptom | Cause | Fix |
|---|---|---|
| The undo of `ADD VALUE` gave a partition its parent's default, or none | `DROP DEFAULT` and `SET DEFAULT` recurse. The verification compares only what the commits changed | Each table gets its own default with `ONLY` |
| A row kept its wrong value if its commit also exchanged two labels | Its versions had the same text, under different labels | Refused |
| On PostgreSQL 18, the undo of an identity's change to `bigint` was a conflict | `ALTER TYPE` recreates the not-null constraint, and an identity's cannot be dropped | An equal constraint of a converted column is no change |
