# PostgreSQL's log kept secrets that no keyword preceded

**Found by** an independent model that compared the documents with each other.

**Symptom and cause.** Only text after five markers was redacted, so a slow `pgp_sym_encrypt(..., 'key')` stored its key. The host's own log got the lines unredacted.

**Fix.** Every string literal of a logged statement or plan is removed, and so is the value that a data exception quotes. Where only a parser could tell a literal's
bounds, the rest of the message is omitted. Both logs get the same lines.

**Cost.** A slow statement's log no longer shows its strings, nor the body of a `DO`. Numbers, comments and what a tenant's `RAISE` prints remain: nothing marks them as secrets.

**Tests.** `log_explains_a_slow_query_without_passwords_or_other_branches`, `removes_each_kind_of_string_literal`.
