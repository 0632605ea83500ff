# A controller that had just started moved a suspended branch

**Found by** `move_that_is_recorded_after_its_source_has_restarted_keeps_unlogged_tables`, once, on a loaded machine. A wake 0.2 s after the controller's start moved a branch off a healthy host.

**Cause, by reading.** A host that had not answered its first ping was neither answering nor down, which also describes one that is stopping.

**Fix.** A wake leaves only a host that has answered a ping.

**Test.** Only that one. No test forces the race.
