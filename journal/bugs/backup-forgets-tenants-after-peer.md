# A backup node stopped copying the tenants that a peer had held briefly

**Found by** an independent model.

**How it showed.** A second node started and crashed during one slow listing. The lag stayed 0 and the drill passed, but a recovery lacked half of the tenants' commits.

**Cause.** The node dropped those tenants, and compared slot sets by value, so the running sweep counted as a full one. Their logs then looked like orphans, and were released.

**Fix.** Each round derives what is missing from the records that it knows and the tenants that it follows. Nothing is an orphan, and no time advances, while one is missing. See [the design](../backup-evidence.md).
Reading for the fix found a second fault: after a takeover, a log's missing part was dated by a poll that had ignored that log. A takeover, and a new log node, now void the last poll.

**Rejected.** A counter of assignments in the sweep. It closes this interleaving, and keeps completeness as a flag that some path must remember to clear.

**Cost.** A pass over all known records in each round, and a listing of the backup's records in each sweep. After a start or a takeover, pending logs are read from the log nodes at once.

**Test.** `tenants_are_copied_after_a_peer_has_come_and_gone_within_one_sweep`, and the model `backup_time`.
