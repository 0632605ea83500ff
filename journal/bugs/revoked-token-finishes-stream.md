# A revoked token's undo committed

**Found by** an independent model.

**Symptom.** Five seconds after `revoke-tokens` had returned, the token's waiting undo committed, and its comparison delivered 200,000 rows.

**Cause.** The last check of the token preceded the streamed body. It also accepted a cached record of any age.

**Fix.** A job checks its token before each chunk leaves, before an undo's commit, and four times a second to free its locks. The evidence is at most 0.5 s old, and a revocation waits 1 s. The worker asks with `GetBranchSpec`, because a controller of 0.2.0 would fail a new call. Polling alone would let the worker of a paused controller commit.
The check after every other request uses a record of at most 1 s.

A worker that was paused after its check [still committed](paused-worker-outlasts-token.md).

**Cost.** Up to four reads of the record a second while a token's job runs. Without the object store, a token's request takes 1 s longer.

**Test.** `running_undo_and_comparison_end_with_their_token`.
