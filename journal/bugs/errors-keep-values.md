# Errors kept values in the stored log

**Problem.** `to_tsquery($1)` with two words stored `syntax error in tsquery: "..."` with the parameter. The host removed values
only from SQLSTATE class 22 and from syntax errors. `regclass`, enum labels, `current_setting` and `ASSERT` leaked too.

**Cause.** The rule listed the bad cases, and the host sees only the finished text.

| Option | Outcome |
|---|---|
| List more SQLSTATEs | The same rule again. 42P01 is both a mistyped table name and a value cast to `regclass` |
| Cut every message at its first quote | Loses every table and constraint name, and misses unquoted values such as `date field value out of range: %d` |
| Log only the format string | Exact, but `relation "%s" does not exist` helps nobody |
| The format string, with the arguments that are provably names | Chosen |

The shim's log hook has the untranslated format. An argument stays if its SQLSTATE names only existing objects, or if the statement
contains it before any quote or parameter, or at the error's position. That needs no SQL lexer, and a mistake errs towards `?`.
The hook may not change the message, which the client gets too, so it writes its own line.

**Cost.** `RAISE EXCEPTION` texts, internal errors' arguments and a parallel worker's error texts are now `?` in the log.
A successful statement runs no new code.
