# The command line chose a controller that was cut off

**Found by** a failure of `controller_that_reaches_only_controllers_loses_its_jobs` on a saturated machine.

**Symptom.** `tenant create` failed with `no compute host has answered`, although the other controller was healthy.

**Cause.** The command line used the controller that first replied to `/v1/health`, whatever the status. The test passed only because its healthy controller is probed first.

**Fix.** The first controller that is ready gets the request. One that is not ready gets it if no other is ready within 2 s.

**Cost.** While one controller is silent and no other is ready, each request waits those 2 s.

**Test.** `commands_avoid_a_controller_that_reaches_only_controllers` cuts off the controller that is probed first.
