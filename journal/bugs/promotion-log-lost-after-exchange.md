# A log that was lost during a promotion made sequence values repeat

**Found by** the model that made a promotion [refuse a log that was already lost](promotion-unknown-values.md).

**Symptom.** The replaced branch had issued 100 values that were not archived. After the names were exchanged, the controller failed and that
branch's log disks were lost. The promoted branch issued 1.

**Cause.** The sequences are merged after the exchange, when a refusal is no longer possible, and only the log nodes had the last values.

**Fix.** The promotion archives the replaced branch's log between the fence and the exchange. It also does so before the fence, so that a failing
archive usually ends no session, and the second upload is short.

**Rejected.** Keeping the promotion pending admits no client, so nobody could set the sequences. Merging before the fence misses the last values.

**Remaining.** An unlogged sequence is in no log. Its values repeat after such a loss, as after a crash.

**Cost.** Clients wait for one more upload. A promotion without `--skip-sequences` fails while the log nodes cannot write to the object store.

**Test.** `lost_log::promotion_repeats_no_value_of_a_log_that_is_lost_after_the_exchange`.
