# A mistyped password was stored in the server log

**Found by** an independent model.

**Symptom.** `CREATE ROLE a PASSWORD "secret"` logged `syntax error at or near ""secret""`.

**Cause.** An error kept each argument that occurs in the statement outside a literal, and such a password is a name.

**Fix.** No token is kept of a statement with `password`, a verifier or a URL, nor of a role, subscription or server command that does not parse. Cutting at the keyword would miss `ALTER USER a WITH secret`. The first version required the object to follow the verb directly, and missed a comment between them.

**Cost.** Errors of statements that name a column `password` log `?` for names too, and so do syntax errors of other `CREATE` and `ALTER` commands with a word such as `role`.

**Test.** `keeps_no_token_of_a_statement_that_can_hold_a_password`.
