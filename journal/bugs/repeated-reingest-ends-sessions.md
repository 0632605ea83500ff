# A repeated reingest ran again

**Found by** an independent model.

**Symptom.** The repetition of a successful reingest, with its key, ended the tenant's sessions.

**Cause.** The route never recorded its operation.

**Fix.** It records the operation after its success. Recording it first would make the repetition of an interrupted reingest report success. A repeated `create-token --from` also returns before it looks at the branch, which may be deleted.

**Cost.** One write. The repetition lists no branches, which the record does not keep.

**Test.** `repetition_of_each_change_keeps_the_record_and_the_sessions`.
