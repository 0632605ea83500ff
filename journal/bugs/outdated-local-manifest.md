# A page node reopened an outdated local manifest for as long as the store was slow

**Found by** an independent model that tested the core.

**Symptom.** After a kill with a manifest write in flight, and with a store latency of 1.2 s, the node was fenced
every 5 s and published no flush. Updates took up to 55 s, and a restore failed.

**Cause.** After 1 s the node opens its local copy of the manifest. The fence that showed the copy to be outdated
did not replace it.

**Fix.** Every manifest that a write reads back is saved locally, also if it fences the handle.

**Cost.** One local write per fence.

**Test.** `fence_replaces_an_outdated_local_manifest`.
