# `diff` reported default privileges as added

**Found by.** An independent model that compared a copy with a branch on which a `DROP TABLE` was undone.

**Cause.** A NULL list of privileges means the defaults, and any `GRANT` or `REVOKE` stores those explicitly. The diff compared the lists.

**Fix.** A list that equals `acldefault` is omitted, for relations, schemas, functions and types. Changing the undo would have left the same false difference after a
user's own grant and revocation. It costs nothing.

**Test.** `explicit_default_privileges_are_no_difference` of `pg-diff`.
