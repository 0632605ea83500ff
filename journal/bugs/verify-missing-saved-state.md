# `verify` passed a branch whose saved state was missing

**Found by** the model that added saved states to `verify`.

**Symptom.** After the state object of a suspended branch with unlogged tables was deleted, `verify` reported no problem.

**Cause.** It checked the newest state in the listing, so it saw no difference from a stop that had saved nothing.

**Fix.** The marker that follows an upload now names a state too. It counts only while no compute runs, because a paused host
can upload a marker after its state has become obsolete and been deleted.

**Cost.** One call to the compute host for each branch.

**Test.** `verify_names_a_saved_state_that_was_uploaded_and_is_missing`.
