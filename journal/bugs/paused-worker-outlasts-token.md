# A paused worker committed an undo after its token was revoked (partly open)

**Found by** an independent model that checked [the earlier fix](revoked-token-finishes-stream.md).

**Cause.** Nothing bounded the time between the check of the token and the `COMMIT`.

**Fix.** The worker reads the server's clock before the check. The message with the `COMMIT` first fails if 0.5 s have passed, and the worker then returns to a savepoint and checks again, for up to 30 s.

**Rejected.** `idle_in_transaction_session_timeout` would discard the whole undo after one slow check.

**Cost.** One more round trip for each applied undo.

**Still open.** A pause of PostgreSQL after that comparison, or of the controller between its read of the record and its note of that time. Every comparison with a clock has a last instruction after it, so only a fence closes the first,
and that would end the branch's sessions at every revocation. Dating the evidence from the read's start would close the second, but no token could then commit an undo while the store takes over 0.5 s.
Both are left to try, and neither was built.

**Tests.** `pause_after_the_check_repeats_it`. `pause_within_the_commit_repeats_the_check` is expected to fail.
