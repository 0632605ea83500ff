# A fence missed two removed log nodes that had just returned

Found by the simulation's first schedule with two removed log nodes, in 30 or more of 1,500 seeds, once registrations took up to 2 s.

**Cause.** A removed node [reads the catalog](removed-log-quorum.md) when it returns. A controller that had not listed it again skipped it
in a later fence, so an old writer that was cut off from the third member kept its quorum until the node's next poll.

**Fix.** The fence of a lost log probes the lost members after its catalog write. It includes those that answer, and then waits out their leases.

**Rejected.** Failing the fence until the nodes are listed. A removed node that resumes from a pause does not register again.

**Limit.** A returned node that this controller cannot reach still learns of the fence only by its poll, within 5 s.

**Cost.** Up to 0.5 s for each fence of a lost log, and 2 s more if a disk has returned.

**Test.** `passes_seeds_with_two_removed_log_nodes`.
