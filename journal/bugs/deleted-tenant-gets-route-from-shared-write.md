# A deleted tenant acknowledged commits

**Found by** the scenarios of `promises_hold_while_nodes_restart_and_the_object_store_fails`, confined to two cores.

**Symptom.** A compute host stopped just before `tenant delete`. A new compute started 0.1 s after the command had returned, and served its clients until the undeletion.

**Cause.** The changes of a tenant's record share one write, and each caller gets the written record. A route request's failover shared its write with the deletion. So it got the deleted record, and built a route in the deletion's own writer generation, which the deletion's fence admits.

**Fix.** A change that precedes a deletion in the same write gets the record from before the deletion, with a version of its own. Its caller then acts as after two writes, and the fence stops what it starts. `update_logs` still returns deleted records, and its callers start no compute.

| Rejected | Why |
|---|---|
| A check at each use of a record | Routes, restarts, moves, successors, replicas and service sessions would each need one |
| The earlier change fails as `unavailable` | Built first. A restore that shares the write must succeed, as `branch_that_is_published_with_its_tenants_deletion_survives` requires |

**Cost.** A shared write with a deletion applies its changes twice, and copies the record before each.

**Test.** `change_that_shares_a_write_with_a_deletion_gets_no_deleted_record`.
