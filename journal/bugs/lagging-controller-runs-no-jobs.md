# A controller whose clock was behind ran no fences or expiries

**Found by** an independent model that tested clock faults in three zones.

**Symptom.** One controller's clock was 10 minutes behind, or had been at its start. Another controller died during a
promotion. Nothing fenced the replaced branch, so 80 of 80 later commits through the URL went to it.

**Cause.** All jobs fall due by the cleanup clock, which is the earliest of several. That is safe for deletions only. Its first
reading also bounded it for days. A tenant's deletion scheduled its job by the wall clock instead.

**Fix.** The cleanup clock is at least the time on which the log nodes and the store's first reading agree. A second clock
for fences, without the monotonic limit, was rejected: after a step ahead and back, its retries would be days away.
The first version included the store's tolerance of 2 s, and another independent model showed that branches could then
expire that much early.

**Cost.** If two log nodes and the store are all ahead, cleanup now follows them, by at most the 15 minutes that S3 accepts.

**Tests.** `controller_whose_clock_is_or_was_behind_runs_its_jobs`, `log_clocks_that_are_ahead_expire_no_branch_early`.
