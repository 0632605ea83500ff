# `verify` reported false damage after a split

**Found by** an independent model that tested the page service.

**Symptom.** "Object does not exist" on a healthy tenant, while cleanup expired layers from before a split.

**Cause.** A pass keeps its own shard from deleting what it reads, but a sibling deletes a shared run once no stored
manifest names it.

**Fix.** A failure of a shared run or segment counts only if the current manifest still names it.

**The model test.** Its rare failures on seeds 129 and 4098 are the same race in a read, and that on seed 27 is a
read through a fenced parent ([the traces](../layers-model-failures.md)). A page node repeats the first and never does
the second, so the model was wrong. It now reopens the children of a fenced handle. It repeats a read only for a shared
run, once per run, and only if the whole lineage verifies. The three seeds are part of every run. The earlier model
did not fail in 18 new runs of them, so those runs show no difference.

**Cost.** None unless a pass finds such a failure.

**Test.** `verification_ignores_shared_runs_that_a_sibling_deletes_during_it`.
