# Two removed log nodes that returned during an outage accepted an old writer

Left open by the model that wrote [the previous fix](removed-log-quorum.md).

**Cause.** After a start or a pause, a node answered if it had not read the cluster record within 1 s, and also if a tenant's record failed to load.
A slow store was enough. An old writer could then commit to a branch that had been replaced.

**Wrong guess.** The case was called unfixable, because commits must continue in an outage. But a node knows that it was stopped or paused, and its peers can tell it of a removal.

**Fix.** Such a node answers only on evidence: a complete read of the catalog, the list of destroyed disks from a peer that has it since its own last start or pause, or responses from
all peers. Two removed members cannot give each other any. A node whose disk is listed waits for the catalog.

**Failed run.** `election_with_an_old_copy_waits_for_the_third_node` hung: its outage began just after two starts, before either node's first read. A start now waits up to 0.5 s for that read.

**Still open.**
- Two nodes that are removed while they keep running, cut off from the store together with the compute, see only an outage and a dead third member. Stopping then would stop commits in every
  outage with one log node down, which is promised to work.
- A peer's list is as old as its last read, so it lacks a removal in the last 5 s before it lost the store. If all three members return during an outage, none has a list; the third then fences a writer that reaches it.

**Cost.** During an outage, two members that restart or resume while the third is down wait for it or for the store.

**Tests.** `removed_log_nodes_are_fenced_without_the_object_store` now ends its outage after 12 s, and judges the first quorum that forms. `log_nodes_that_restart_during_an_outage_accept_commits`.
`log_nodes_that_are_removed_while_they_run_in_a_partition_are_fenced` is expected to fail.
