# A tenant's deletion fenced the log of a purging branch

**Found by** `make fault-test`: `node remove` refused for 120 s, although every log in use had its quorum.

**Cause.** No pass repairs the log of a purging branch, so it had lost a member to an earlier removal. A deletion or undeletion of the tenant revoked
the writers of all branches. That left a fence pending on this log, which the second removal would have left without a quorum. The deletion waited for it too.

**Fix.** Neither revokes the writers of a purging branch, which can have none. The earlier fix for such logs had covered only the removal's own check.
