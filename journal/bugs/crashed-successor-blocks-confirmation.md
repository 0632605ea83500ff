# A running writer waited for an operator after a log node's reboot

Found by a model that compared the documents.

**How it showed.** The host of a writer's successor crashed and restarted. At any later time, one log node was down and another rebooted.
Commits stopped, although the README said that a running compute continues.

**Cause.** The writer confirms a rebooted node only if no successor can have been elected. Only the crashed process could attest that.

**Fix.** The writer asks its successors' hosts every second. Another process at that address shows that the designation can begin no election.
A lease that is requested afterwards comes from confirmed members, one of which would have voted in an earlier one. The writer then needs no attestation.

**Rejected.** Removing the catalog's entry. A delayed vote request of the dead process would leave a term that no listed successor explains, and
the next start would no longer ask for a new generation.

**Not fixable: the successor's host, and one log node, are down at the reboot.** Let A be up, B rebooted and C down. In one history B is intact and
the successor idle. In the other, B and C elected the successor, it committed on both, and B was rolled back. A, B, the writer and the catalog hold
the same bytes in both, so continuing in the first loses that commit in the second. The same holds while no controller can read the catalog, with
a failover in the place of the successor, and [for a suspended branch](../rollback.md).

**Not tried.** If the host stays down while the log is healthy, the writer could outrank the successor in advance. That needs a change of generation
without a restart, which the log protocol lacks. `compute restart` has the same effect.

**Cost.** One request a second for each designation.

**Tests.** `writer_confirms_a_rebooted_log_node_after_a_restart_of_its_successor`, and the simulation's event "unelected successor".
`writer_confirms_a_rebooted_log_node_while_its_successor_is_down` is expected to fail.
