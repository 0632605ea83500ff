# A resumed controller fenced a compute host that had returned

**Found by** the model that fixed late requests: with the late `node remove` refused, one of 16 runs of its reproduction
still emptied an unlogged table. That run's logs were not kept, so its cause is inferred from the test below.

**How it showed.** A controller saw a compute host fail, and paused. The host restarted and served a branch. The controller
resumed, answered a waiting route request before its next ping, and moved the branch with no clean stop.

**Cause.** A diagnosis counts pings and has no age, so it outlasted the pause.

**Fix.** Before a failover from a host that has been silent for over 2 s, the controller calls that host. If it answers, the
controller waits for the next ping, which decides. A first test passed without the fix, because the 20 ms of a catalog
read usually let the ping win.

**Cost.** Up to 400 ms for the first wake of each branch whose host drops packets. A refused connection costs one round trip.

**Test.** `resumed_controller_does_not_fence_a_host_that_has_returned_meanwhile` failed in 3 of 4 runs without the fix.
