# A script restored wrong values after two kinds of migration

**Found by** an independent model that followed each refusal's next step after 30 migrations, and compared the rows with a branch that had only migrated.

| Symptom | Cause | Fix |
|---|---|---|
| After `ADD cents`, an `UPDATE`, `DROP total` and `RENAME cents TO total`, restored rows had the old unit | Columns with one name and type counted as one column | Refused if a row is missing and only one branch still has the inherited column |
| The printed `USING '?' \|\| code` ran without an error, and stored question marks | The log's mark for a redacted constant is valid SQL | It is printed as `{constant}`, which is a syntax error |

A table that a filled copy has replaced is still matched by name, as after an `UPDATE`. The catalogs do not tell it from a table that a reset has recreated and the application has begun to fill.
