# A read without a log quorum ignored cancel and `statement_timeout`

**Found by** an independent model that tested the clients.

**Symptom.** With two log nodes down, `SELECT` waited until one returned.

**Cause.** The wait is inside `recv` or `send`, where PostgreSQL runs no statement timer and handles no cancel request. An error
that it did raise waited in `send` as well.

**Fix.** After 5 s of such a wait, a pending cancel request, a cancellation's error or an exceeded timeout ends the session. The shim sends its own
`FATAL` message if the stream is between two replies. An ordinary error is impossible: PostgreSQL may have finished the
statement, and the output that it computed cannot be sent or withdrawn.

**Failed attempt.** The first version could send that message in place of a commit's acknowledgement, and did not keep the
statement from committing afterwards. A second model found both by reading it.

An independent model then showed that a cancel request was lost if the wait ended sooner: PostgreSQL discards one that arrives while it
reads a command. The shim now repeats the signal when the statement starts (`cancel_request_in_a_short_stall_reaches_its_statement`).

**Cost.** Such a client must reconnect. A commit that waits for the quorum still ignores both.

**Test.** `statement_timeout_and_cancel_end_a_read_without_a_log_quorum`.
