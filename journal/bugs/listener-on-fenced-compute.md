# A LISTEN session stayed on a fenced compute

**Found by** an independent model that tested the clients.

**Symptom.** After its host was paused and the branch had failed over, a listening session stayed open and missed every notification.

**Cause.** An idle writer learns of its fence only from a lease renewal, and only a client's request caused one.

**Fix.** A compute with clients renews an expired lease every 5 s.

**Cost.** One message to each log node every 5 s for an idle compute with clients.

**Test.** `idle_session_ends_after_its_compute_is_fenced`.
