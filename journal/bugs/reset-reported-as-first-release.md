# Connection resets were reported as a node of 0.1.0

**Found by** an independent model that tested the core under packet faults.

**Symptom.** With TCP resets between two current nodes, a command failed with the advice to stop every node.

**Cause.** Two failed handshakes around a successful one in the old protocol counted as proof of 0.1.0. A current node completes that handshake too.

**Fix.** The client sends an empty request in the old protocol, and names 0.1.0 only after a complete reply that is not a later release's refusal.

**Rejected.** Comparing the kinds of the errors: 0.1.0 closes with unread input, which is also a reset.

**Test.** `only_a_reply_of_the_first_release_is_reported_as_that_release`, with a relay in the role of 0.1.0. That release's reply to an empty request is known from its source.
