# Removed log nodes can create a log that was fenced without them (open)

**Found by** the simulation, in seed 112,369. It was not reproduced on a cluster.

**Symptom.** A new branch's log was placed on two nodes that were removed before they had stored it. The controller
fenced it as a lost log. Both nodes returned, and a writer of the first generation won their votes.

**Cause.** A returning node applies the catalog's fences only to the logs that it has.

**Untried fix.** It could store a vote for every log of which the catalog makes it a member.

**Test.** The expected failure `passes_the_seed_with_a_new_log_on_removed_nodes`.
