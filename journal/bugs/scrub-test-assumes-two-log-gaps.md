# The scrubber's test counted four repairs instead of five

**Found by** one full run of the tests. The scrubber reported no remaining problem, and the logs show the repairs of the template, the manifest and the layer.

**Cause, inferred.** The test damaged the first log object and deleted the middle one. The scrubber counts damaged ranges. With three objects or fewer those two
are one range, and an object that another overlaps leaves no gap. The run's objects were not kept, so which of these it was is not known.

**Fix.** The test writes until there is an object that neither touches the first nor overlaps another, and deletes that one. It still requires five repairs.
