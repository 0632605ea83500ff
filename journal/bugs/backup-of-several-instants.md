# No document said that a backup must be of one instant

**Found by** an independent model that tested the operator's tools.

**Symptom.** A bucket was copied in key order while the cluster ran. No restore worked on the copy, and `bunting verify` reported a gap. No answer was wrong.

**Cause.** A cleanup between the copies of `catalog/` and `log/` had deleted objects that the copied record needed.

**Fix.** [Operations](../../docs/operations.md) states the requirement. No code can supply an object that the copy lacks, so there is no test.
