# PostgreSQL's log kept secrets that no keyword preceded

**Found by** an independent model that compared the documents with each other.

**Symptom and cause.** Only text after five markers was redacted, so a slow `pgp_sym_encrypt(..., 'key')` stored its key. The host's own log got the lines unredacted.

**Fix.** Every string literal of a logged statement or plan is removed, and so is the value that a data exception quotes. Where a literal's end depends on
`standard_conforming_strings`, the rest of the message is omitted. Both logs get the same lines.

**Two faults of the first version**, found by an independent model that tested clients. A pipe interleaves concurrent messages above 4 KiB, so the quotes
no longer matched and literals were stored: each process now locks the pipe while it writes. And a comment, a dollar quote or the JSON format made it omit
the plan that followed: it now has a lexer, and decodes the strings of JSON and YAML. Another such model found that a syntax error quoted
`E'...'`, dollar quotes and the text after an unclosed delimiter, which are now omitted.

**Cost.** A slow statement's log no longer shows its strings, nor the body of a `DO`. Numbers, comments and what a tenant's `RAISE` prints remain: nothing marks them as secrets.

**Tests.** `log_explains_a_slow_query_without_passwords_or_other_branches`, `concurrent_long_messages_reveal_no_literal`, and those in `redaction.rs`.

**Leaks of the rule for errors' arguments**, found by an independent model that passed a marker to every type's input and to the functions that take text.

| Leak | Cause | Fix |
|---|---|---|
| The client's reason for a failed `COPY`, in which psycopg quotes the bad value; a missing database's or library's name | Their SQLSTATEs counted as free of values | Those messages are redacted like any other |
| The text of a `RAISE` with such a SQLSTATE in a parallel worker | The leader's copy has no format | It counts as free text. The worker's own line keeps the constants |
| A literal after a non-ASCII character in a `SQL_ASCII` database | The position counts bytes there, so it pointed into the literal | Outside UTF-8, only the statement's ASCII prefix shows names |

The test is `logged_errors_keep_names_and_no_values`.
