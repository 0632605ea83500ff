# An outdated local manifest fenced its own page node again and again

**Found by** an independent model that injected disk faults.

**Symptom.** A page node's disk became read-only, and later the object store took 1.2 s for a manifest. No connection to a suspended branch succeeded until the store was fast again.

**Cause.** A handle starts from the local copy after 1 s. A fenced handle replaces that copy so that the next does better, but a failed write was ignored.

**Fix.** The store remembers which copies it could not replace, and a handle then waits for the object store. After a restart, one handle is fenced before that is known again.

**Rejected.** Keeping the newer manifests in memory, which has no bound.

**Cost.** Such a branch does not open on that node during an outage of the object store.

**Test.** `local_manifest_that_was_not_replaced_is_not_used_with_a_slow_store`, which fails on the earlier code.
