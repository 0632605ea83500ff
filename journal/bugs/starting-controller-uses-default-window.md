# A starting controller accepted a restore outside the window

**Found by** the fault test, on an overloaded machine: a restore to 32 s ago succeeded with a window of 20 s. The copy was exact.

**Cause.** The API opens 3 s after the start, but that controller took 10 s to check the object store and read the cluster record. Until then it used the default record, with seven days.

**Fix.** A request reads the cluster record if the controller has none yet.

**Cost.** A controller that starts during an outage of the object store answers every such request with `unavailable`.

**Test.** `starting_controller_does_not_use_the_default_window`.
