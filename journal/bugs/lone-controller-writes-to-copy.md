# A controller on a copy of the bucket acknowledged changes

**Found by** an independent model.

**Symptom.** While every other node was down, a controller with a copy's flags acknowledged changes. The other nodes returned to the original, which lacked them.

**Cause.** Some node must be the first on a copy, so a controller accepts one without a peer. That also opened its API.

**Fix.** It still registers there, but a changing request waits up to 10 s for a peer on the same store, and then fails as `unavailable`. A peer's flags show that the move is intended.
With an empty data directory this applies if the store lists another node, and the controller remembers the store only after the confirmation, so a restart does not skip it.

**Rejected.** Closing all of its writes: the others find it by its registration. Requiring a peer after every start: a controller must be able to remove nodes that are gone.

**Cost.** The first change after such a start can wait for one comparison, at most 1 s after the peer's start.

**Test.** `copy_gets_no_change_until_a_log_node_finds_its_archive_there`.
