# One instant's URL opened two different states

**Found by** an independent model that cut a compute host off from the log nodes during a `COMMIT`.

**Symptom.** The first session of an instant's URL saw one row. A second session of the same URL, and a restore to that instant, saw two.

**Cause.** The cut of T lies before the first commit that is stamped after T. A commit is stamped before it reaches the log, so the cut is not
known while no later commit is in the log. A restore kept its cut in its own branch record, for exactly that T and until its purge. A session kept nothing.
The same gap let a restore to an earlier time hold a commit that a restore to a later time lacked.

**Fix.** Each branch has a list of *cut bounds* (`catalog/src/cut_bounds.rs`). The first session or restore of a time after the last bound appends its archived cut by
compare-and-swap. Every search for that time or an earlier one, cleanup's too, ends at that bound. A bound is replaced by the next one unless a commit did come late, so the list normally has one entry.

| Option | Verdict |
|---|---|
| Ask the writer to flush first | It is unreachable in exactly this case. Waiting refuses instants that restores open today, and a fence would end the source's sessions |
| Put the LSN into the URL | Restores and hand-written URLs would still differ |
| Write only if no later commit is in the log | Our first design. A slow request that found no later commit can store its bound after a faster one has answered with the late commit and written nothing. So every first use writes |
| An object for each instant | Needs its own cleanup, backup and bucket policy |

**Cost.** The first session at a new instant writes the catalog, and archives the log if the instant is recent. Its compute starts meanwhile. A session at the present waits 50 ms,
so that ordinary commits in progress do not each leave an entry. Like the start of that compute, the write precedes the check of the password. A restore makes no further request.

**The simulation** required every commit that was stamped by T and acknowledged before the *request*, unless the same T was restored before. Seed 110237 then failed: a copy as of a later time had already left such a commit out.
The promise is about commits acknowledged by T. The check accepts that case, and also requires each copy to be a prefix of the copies as of later times, which 0.2.0 does not ensure.
An independent model found that a later copy whose request had failed was never checked itself, and could excuse any cut. Each request therefore records its required LSN before it is sent,
and a cut must reach the lowest of those for its own or a later time, and the cuts of the copies as of earlier times.

**Tests.** `sessions_and_restores_of_an_instant_agree_about_a_late_commit`, which fails on 0.2.0 with 2 rows against 1, and `restores::` in the catalog's tests.
