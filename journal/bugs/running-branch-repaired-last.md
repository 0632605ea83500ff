# A running branch waited for the repair of its tenant's idle branches

**Found by** an independent model that tested large tenants.

**Symptom.** With 50,000 branches, a running `main` had two log copies four minutes after a disk's loss. With 401
branches, we saw all 400 idle logs repaired before the running one.

**Cause.** A pass orders tenants by urgency, but took a tenant's branches in the order of their random IDs, at 100 a second.

**Fix.** If over 100 of a tenant's logs need other members, those with a running compute come first.

**Cost.** One request to each compute host for such a tenant, and a wait of at most 5 s for the answers. A branch that
starts during the pass keeps its position.

**Test.** `log_of_a_running_branch_is_repaired_before_those_of_idle_branches`. The case of 50,000 was not repeated.
