# Three kinds of a pooled session's state were neither moved nor pinned

**Symptom.** Found by an independent model, with a differential test at the protocol's level.

- After one client's `isn_weak(true)` on PostgreSQL 15, other clients stored invalid ISBNs.
- After `set_config('seed', '0.5', true)`, another client got the seeded values of `random()`.
- After `SET standard_conforming_strings = off; PREPARE ...` in one request, a move changed the statement's literals.

**Cause.** The first is a variable of the extension's library. The second outlasts the setting that the shim looked at. The third was parsed
before the `SET` ran, and the shim recorded the value after it.

**Fix.** Each pins the backend. For the seed, a wrapper of the setting's assign hook replaces two checks of the ways to set it. Recording the
request's first value for `PREPARE` was rejected, because a function parses its commands later.

**Cost.** Such a session keeps its backend until it disconnects.

**Test.** `pooled_url::state_outside_the_settings_stays_with_its_session`.
