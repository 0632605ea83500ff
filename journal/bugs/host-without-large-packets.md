# A compute host that receives no large packet stays up

**Found by** an independent model that tested the core, by dropping packets above 1,400 bytes.

**Symptom.** After 120 s the host was `up`, and no proxy reached its branch. No data is affected.

**Cause,** by reading. Every diagnosis rests on pings, which are small and use established connections.

**Open.** No code was tried. A padded request from the controllers would block the pings behind it. But a controller with that fault would then mark every node down,
and the host would be up again after each reconnection.

**Test.** The expected failure `compute_moves_off_a_host_that_receives_no_large_packet`.
