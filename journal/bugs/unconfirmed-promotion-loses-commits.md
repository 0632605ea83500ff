# After an unconfirmed promotion, the URL committed to the replaced branch

**Found by** an independent model that tested the core, after [the previous fix](late-write-is-never-fenced.md).

**Symptom.** `branch promote` failed as `unavailable` and took effect. Until a maintenance job ran, 25 s later or after an outage, open sessions and
cached routes committed to the replaced branch. The URL then lacked those commits.

**Cause.** The fence followed the write that exchanged the names, and no controller need be running when the store applies that write.

**Fix.** A first write closes both branches: it revokes their writers, and no proxy gets a new route. The names are exchanged only after the fences, and only
if both have stayed closed. A route lookup or a job reopens a branch after 2 s by recording its fence. That compare-and-swap fails any delayed exchange.
A closed branch lists its own name in `previous_names`, so the format is unchanged, and a job of the previous release reopens it too.

**Rejected.** A fence without a write: its generation would be unpublished, and a later start could not tell whether the exchange is in flight.
Completing an interrupted promotion instead of cancelling it: the record would have to store the request.

**Cost.** One more catalog write, during which clients wait. A promotion that fails can end both branches' sessions. If the store fails between the two
writes, both URLs stay closed until it returns.

**That was incomplete** during an upgrade, as a further such model showed: the previous release routes to a closed branch. While a controller is silent or runs that release,
the first write also gives both branches a pending promotion over no branch. That release finishes it with a write before any route, which fails the exchange.
So until every controller is upgraded, clients that reconnect can make a promotion fail.

**A second bug**, which another such model found. With 6 s for each write, a deletion or promotion that waited behind another write missed the deadline of its job, and
failed with "the catalog record changed". It now stores a later job and tries again, up to three times, and the error names the delay.

**Failed runs.** Seed 90050 failed the new oracle, which had judged from a record that another controller had reopened since.
`late_write_is_fenced_although_the_write_of_its_job_has_failed` expected a session to survive a failed promotion. It now expects the URL to commit to the same branch.
Four tests killed the controller at a promotion's first write, and expected exchanged names. One now waits for the exchange, and three write it as the previous release does.
A lookup of a closed branch waited for the upload of its unlogged tables, which an existing test showed; it no longer does.
If every write lost its response, a promotion ended after the first one. A catalog write now reads the record back every 1.5 s while it waits.

**Tests.** In `failover/late_writes.rs`: `url_does_not_reach_the_replaced_branch_after_an_unconfirmed_exchange`,
`url_opens_again_after_a_promotion_that_ends_with_its_first_write` and `promotion_and_deletion_succeed_behind_a_write_that_outlasts_their_job`. Simulation seeds from 90,000.
