# A cut bound outlasts the wrong clocks that recorded it (partly open)

**Found by** an independent model that checked [the cut bounds](instant-changes-contents.md). 0.2.0 does not have the bug.

**Symptom.** A controller and the log nodes run for some seconds with clocks 10 minutes ahead, and an idle branch is opened at `now`. After the correction,
a restore to any instant of the next 10 minutes lacks every commit since, without an error. The source keeps them.

**Cause.** The bound ends every search for an earlier time. It cannot tell a commit that reached the log late from one that a corrected clock has stamped.
The case violates the assumption that two of three log nodes have right clocks.

**Fix.** A bound is recorded only for a time that the clock of cleanup has reached. That clock also follows the object store's and the monotonic one.
An instant that only the wrong clocks confirm is opened without a bound, as in 0.2.0, and the hash in its URL refuses other contents.

**Still open.** A controller that starts while the object store's clock is ahead too records the bound. So does one whose error is within that clock's tolerance of 3 s.
No code was written for these options:

| Option | Verdict |
|---|---|
| Discard a bound that is in the future | Helps only if a request comes before the clock reaches the bound |
| Refuse an instant that has a commit beyond its bound | Also refuses after a partition with a late commit, which is an ordinary fault |
| Store the searched position with the bound. The page node ignores the bound if a later writer has stamped a commit over twice the clock skew before it | Looks exact, because a late commit is from the writer of that position, and a step of the clock ends a writer. It changes `FindCut` and the simulation, and is the next thing to try |

**Tests.** `instant_that_wrong_clocks_took_for_past_limits_no_later_restore`. For the rest, `restore_is_exact_after_an_instant_was_opened_with_clocks_ahead` is expected to fail.
