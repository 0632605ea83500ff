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

**Third fix.** The commits of a writer whose own clock is right, and which outlasts the wrong ones, look like late ones. So no bound is recorded while such a writer may run (`control-protocol/src/cut_clocks.rs`).
The controller knows each host's clock from its pings. If that of the branch's host or of a successor's is behind the instant, the host must confirm that it runs no compute of the branch.
The other hosts' clocks substitute for that of a host which has never answered. With right clocks this costs no request, and it changes neither a format nor the commit path.

| Rejected | Why |
|---|---|
| Record no bound if any host's clock is behind | One wrong host would leave late commits unbounded, which is a single fault |
| Stop that writer, and record the bound | A restore would end its source's sessions |
| Compare the bound with the time of the archive's objects | A copy of the bucket changes those times, and an upload can follow its commit by seconds |

**Still open.** Two cases remain, which no rule on the catalog and the log can close: each leaves the same record and log as a case with right clocks, in which the commit must stay hidden.

| Case | Looks like |
|---|---|
| The controller knows no compute host with a right clock, and the writer runs on one that it cannot reach | A partition, after which that writer delivers a late commit |
| A later writer first commits in the second before the bound's time | A writer that started just after the search, on a host whose clock is behind by the tolerated skew |

**Left to try.** The log nodes record their own time of each commit's arrival. That would close the first case, and reduce the second to the skew between log nodes.
It changes the formats of the journal and the archive on the commit path, and was not built.

**Tests.** `instant_that_wrong_clocks_took_for_past_limits_no_later_restore`, `restore_is_exact_after_an_instant_was_opened_with_clocks_ahead` and `instant_that_is_future_for_a_running_writer_limits_no_later_restore`.
`restore_is_exact_if_the_writer_has_outlasted_clocks_that_were_ahead` writes the bound of the first open case, and is expected to fail.
