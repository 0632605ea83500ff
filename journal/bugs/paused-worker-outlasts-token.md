# A paused undo committed after its token was revoked (open below format version 4)

**Found by** an independent model that checked [the earlier fix](revoked-token-finishes-stream.md).

**Cause.** Nothing bounded the time between the check of the token and the `COMMIT`.

**First fix, removed.** PostgreSQL compared its clock with a deadline of 0.5 s from before the check, in the message of the `COMMIT`. Every comparison with a clock has a last instruction after it,
so a pause of PostgreSQL still let the undo commit. And every undo failed if each check took over 0.5 s, also one without a token.

**Fix.** No clock is involved. Before its `COMMIT`, a token's undo enters the branch's `undo_commits`, in a compare-and-swap that checks the token. It leaves once the server has answered.
A revocation writes the same record, so it either precedes the entry and refuses it, or finds it. It then waits for 10 s, and otherwise kills and fences the writer and starts the next one, which decides a commit record that only one log node has.
A job is not cancelled during its commit, because its outcome would stay unknown.

| Rejected | Why |
|---|---|
| Fence at every revocation | Ends every branch's sessions |
| Ask every running compute to end its undos | Each revocation would depend on all hosts, and a paused backend obeys no signal |
| An object for each commit | Needs its own cleanup, backup and bucket policy |
| Only the fence, without a kill before it | Built first. Its clean stop waits for the paused backend, and the test took 87 s instead of 25 s |
| Drop an entry when the writer generation rises | That commit record can still be undecided |

**The controller's pause.** A job dated its confirmation of the token from the end of the read, so a pause before that end let later chunks pass unchecked. It now dates it from the start.
A check that starts after a chunk has arrived is valid for that chunk however long it takes: the chunk was computed before the revocation returned, like one that the network holds.

**Cost.** Two writes of the record for each undo that a token applies, one of them awaited. That undo fails if the object store fails before its `COMMIT`. An entry that a failure has left makes the next revocation
take 10 s and restart that compute. While a read of the record takes over 0.5 s, each chunk of a token's response waits for one. An undo without a token has one round trip less.
The entry needs format version 4. Before that, the undo checks its token once, and 0.2.0 does not check it.

**Still open.** Below format version 4, an undo that waits inside its `COMMIT` still commits after the revocation has returned. An independent model showed that beside nodes of 0.2.0,
with the worker on a host of either release. The removed deadline had covered a pause of the worker there, but not this one.

**Left to try.** A revocation below that version could fence every running writer of the tenant, which ends their sessions.

**Tests.** `revocation_restarts_a_compute_only_for_an_undo_that_is_paused_in_its_commit` stops a real backend inside its `COMMIT`, and replaces the two tests of the deadline.
`check_that_outlasts_a_revocation_confirms_no_later_call`, and `undo_commits::` in the catalog's tests.
`revocation_ends_a_paused_commit_beside_the_previous_release` is expected to fail.
