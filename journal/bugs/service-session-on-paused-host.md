# A paused compute host kept a promoted branch closed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A host that ran only the promotion's snapshot compute was paused, and `main` admitted no client until it resumed.

**Cause.** A service session had no timeout, and the promotion watched only the hosts of its two branches.

**Fix.** Every service session and its admission end once their host has missed five pings. That also covers undo and diff.

**Cost.** One ping a second for each session, and one more copy of its bytes.

**Test.** `paused_compute_host_fails_an_undo_and_a_change_of_settings`.
