# A drained host kept its replicas

**Found by** an independent model.

**Symptom.** A replica's session still answered 10 s after `is_drained`.

**Cause.** The replica renewed a grant that named another host.

**Fix.** A grant lists the draining hosts, and a replica on one of them ends if the grant names another. Ending every replica that a grant has moved was rejected: a move of the writer, or one missed ping, changes the placement too.

**Cost.** The replica ends at its next renewal, up to 2 s after the drain began, and `is_drained` does not wait for that.

**Test.** `a_drain_ends_the_replicas_of_its_host`.
