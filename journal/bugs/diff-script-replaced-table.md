# A script inserted unconverted rows into a replaced table

**Symptom.** After `CREATE TABLE copy`, `INSERT INTO copy SELECT price * 100`, `DROP` and `RENAME`, `diff --sql` inserted the
missing rows with their old prices.

**Cause.** Tables are matched by name, and the checks for conversions looked only for `ALTER COLUMN ... TYPE`.

**Fix.** Each table or partition that a script writes must have existed, with its OID, where the branches diverged. Otherwise
the script is refused until `--without-conversion` states that the old values fit.
