# A compute host that receives no large packet stays up

**Found by** an independent model that tested the core, by dropping packets above 1,400 bytes.

**Symptom.** After 120 s the host was `up`, and no proxy reached its branch. No data is affected.

**Cause,** by reading. Every diagnosis rests on pings, which are small and use established connections.

**Rejected.** A padded ping from the controllers: a controller with that fault would mark every node down.

**Fix.** A host's own pings of the storage nodes include an echo of 9 KiB, with one node in each round and with every node that has just failed.
A failure counts as a cut link, so the existing vote among the hosts decides whether the host or the storage node is at fault.

**Cost.** 37 kB a second for each compute host and page node.

**Test.** `compute_moves_off_a_host_that_receives_no_large_packet`, which was an expected failure.
