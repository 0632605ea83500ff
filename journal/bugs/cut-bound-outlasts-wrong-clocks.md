# A cut bound outlasts the wrong clocks that recorded it (partly open)

**Found by** an independent model that checked [the cut bounds](instant-changes-contents.md). 0.2.0 does not have the bug.

**Symptom.** A controller and the log nodes run for some seconds with clocks 10 minutes ahead, and an idle branch is opened at `now`. After the correction,
a restore to any instant of the next 10 minutes lacks every commit since, without an error. The source keeps them.

**Cause.** The bound ends every search for an earlier time. It cannot tell a commit that reached the log late from one that a corrected clock has stamped.
The case violates the assumption that two of three log nodes have right clocks.

**Fix.** A bound is recorded only for a time that the clock of cleanup has reached. That clock also follows the object store's and the monotonic one.
An instant that only the wrong clocks confirm is opened without a bound, as in 0.2.0, and the hash in its URL refuses other contents.

A controller that starts while the object store's clock is ahead too still records the bound. So does one whose error is within that clock's tolerance of 3 s.

**Second fix.** A bound stores the end of its search. A writer admits sessions only once its first record is durable, so a writer whose first record lies beyond that position stamps no commit
over twice the clock skew before the bound's time. Such a commit proves wrong clocks, and every search then ignores the bound (`control-protocol/src/cut_search.rs`). A late commit is from an earlier writer, and stays hidden.

| Rejected | Why |
|---|---|
| Discard a bound that is in the future | Helps only if a request comes before the clock reaches the bound |
| Refuse an instant that has a commit beyond its bound | Also refuses after a partition with a late commit, which is an ordinary fault |
| Use the bound's cut instead of the end of its search | A writer that has started between the two can have a late commit |

**Cost.** A search first ignores the bounds, and needs up to three more requests only if its result passes one. Until the ignored bound's time, instants get no bound of their own.
The simulated log has no checkpoint records, so the simulation never ignores a bound.

**Still open.** A writer whose own clock is right can outlast the wrong ones. Its commits look like late ones, and stay hidden until a later writer commits before the bound's time. So do commits of the bound's last second.

**Left to try.** The log nodes record their own time of each commit's arrival. A late commit arrives after the bound's time, and one under corrected clocks before it, whichever writer made it.
That changes the formats of the journal and the archive, and was not built.

**Tests.** `instant_that_wrong_clocks_took_for_past_limits_no_later_restore` and `restore_is_exact_after_an_instant_was_opened_with_clocks_ahead`.
`restore_is_exact_if_the_writer_has_outlasted_clocks_that_were_ahead` is expected to fail.
