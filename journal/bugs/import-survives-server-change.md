# An import reported success after its compute had crashed

**Found by** an independent model that tested the operator's tools. A model's review named the promotion.

**How it showed.** The compute was killed between two steps. The import exited with 0, an unlogged table had 0 of 1,000
rows, and a materialized view was computed from it.

**Cause.** Each step opens a connection by URL, and none checked that it reached the same server.

**Fix.** The import reads the postmaster's start time before it creates the staging database, and the session that renames
that database first compares it. An idle session prevents a suspension while the import waits for its source.

**Rejected.** A marker row in an unlogged table would allow a clean restart. But like a comparison of the branch at the end, it
misses a promotion that a second one reverses, between which the rows go to the other branch.

**Cost.** One more connection. A clean restart or a move between two steps now fails the import, as one during a step did.

**Test.** `import_fails_if_its_server_changes_between_two_steps`, which fails on 5a2e65e.
