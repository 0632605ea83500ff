# A host was drained with the only copy of a deleted tenant's unlogged tables

**Found by** an independent model that tested the operator's tools.

**Symptom.** Uploads failed during a `tenant delete` and a drain. The drain succeeded, the host was erased, and after the undelete the table was empty.

**Cause.** A repair pass handled only the logs of a deleted tenant.

**Fix.** It also asks a draining host to hand over each branch of a recoverable tenant, which waits for the upload. The branches still move only at the undelete.

**Test.** `drain_waits_for_the_upload_of_a_deleted_tenant`.
