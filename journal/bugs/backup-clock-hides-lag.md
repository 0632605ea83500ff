# A fast clock hid the lag, and a slow one emptied the lost interval

**Found by** an independent model.

**How it showed.** After a backup node had run 10 minutes ahead, the lag stayed 0 with that node dead, and a restore omitted a commit. `recover` on a machine that was behind ended the lost interval before it began.

**Cause.** Both times came from one clock, and the stored time could only rise.

**Fix.** A poll's time is the earlier of the node's clock and the median of the log nodes'. A stored time in the future is replaced, and counts as unknown until then. A controller and `recover` take the later of their clock and the store's.

**Rejected.** The minimum of all clocks: one slow log node would raise the lag, and block reingests and repairs.

**Cost.** One ping to each log node in each round.

**Test.** `fast_clock_does_not_advance_the_time_and_a_future_time_is_replaced`, and the unit test of `poll_time`. The clock of `recover` was checked only with the finder's script.
