# Names in a condition

**Symptom.** `--where "email = 'ann'"` selected no row if `email` was a `citext` of another schema than `public`, and a subquery read a table of `public`
instead of the one that a session of `owner` finds. `diff --where` read times in UTC, unlike `undo --where`, and failed for every table with an enum column.

**Cause.** The condition's function had the search path `pg_catalog, public`, so PostgreSQL silently chose the operators of `text`. `--set` had the database's path, but not the role's.
A comparison printed type names under one search path, and used them under another.

**Fix.** The function takes `search_path` from the settings of `owner`, and a condition also `TimeZone`. They pass through `SET ... FROM CURRENT`, because a stored path is not always valid SQL.
