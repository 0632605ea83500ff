# A cancellation ended its session at a later error of the same pipeline

**Found by** an independent model that tested [the fix for cancelled leaders](cancelled-leader-waits-for-worker.md).

**Symptom.** A pipeline's first statement timed out. Over 5 s later a parallel query of that pipeline failed with another error, and the connection closed.

**Cause.** Only new input cleared the time of the cancellation, and the server had already read the whole pipeline. The second abort's wait for its workers so began with an expired timeout.

**Fix.** The start of each statement clears that time too.

**Test.** `cancellation_does_not_end_the_session_at_a_later_error_of_its_pipeline`.
