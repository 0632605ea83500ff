# A missing saved state counted as a crash

**Found by** an independent model that tested the operator's tools, and one that reviewed the design.

**Symptom.** A branch started with empty unlogged tables if its host paused for a few seconds before the upload, or if the
state object was missing from a copy of the bucket. The page objects were then deleted.

**Cause.** The absence of the object was taken as proof that the host had crashed before it saved anything.

**Fix.** An empty marker object follows each upload. With the marker, a missing state fails the start. Without it,
the start waits 30 s for the upload, and then raises the alert and continues. A start's checkpoint is now marked,
so that a crash followed by a failed start does not look like a stop and wait too.

Waiting without a limit was rejected: nothing tells a paused host from a destroyed one, and the loss of one host must need no operator.

An independent model that tested the fix sent SIGINT to a postmaster. The host took that exit for a crash, and then waited 30 s for a state that it had never saved. It now saves one.

**Cost.** One more PUT for each stop with unlogged relations. If a host dies between a shutdown checkpoint and the upload, that branch is closed for 30 s.

**Test.** `start_waits_for_a_pending_upload_and_refuses_a_missing_one`.
