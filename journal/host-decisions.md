# Simulating a compute host's decisions

**Problem.** A paused old writer is one of the failures that the system exists to survive, but the simulation had its own computes, which
started, stopped and took over at random. It never ran the host's code for outdated specs, late stops, holds during a move, or the
successor's failure detector.

| Option | Outcome |
|---|---|
| Put the whole lifecycle behind an `Environment`, as for the controller | The lifecycle is mostly `select!` over processes, sockets and shared memory. The trait would have about 20 methods, and the simulation would test its own stubs |
| Replace the random computes | They cover more than the product permits, such as takeovers from healthy writers, which is what the log's safety needs |
| Move the decisions into `compute-protocol`, and add a range of seeds that runs them | Chosen. `Registry`, `compare_specs`, the restart rule and `Detector` are the product's. The loops around them are simulated |

The log quorum keeps commits safe whatever a host decides, so the log's oracle finds none of these bugs. The new oracles are about clients:
no compute runs below a generation that its host knows or after its hand-over, a late request stops no later compute, and no successor
replaces a writer that holds a lease or has reported its stop.

## What it found

- **By reading, while writing the oracle:** a delayed hand-over suspended whichever compute ran, also one of a later generation. It is now declined.
- **A wrong oracle.** Seed 120,092 took over from a writer with a valid lease. The successor had missed a change of the log's members, and
  asked nodes that grant no lease any more. The product can do that too, during a partition from its writer. It costs one failover and no
  commit, so the oracle now applies only to a successor that knows the members.
- **An incomplete model.** Seed 120,002 never recovered, because the simulated start lacked the check of unresolved successors. That rule is now shared too.
- **Hidden panics.** A run printed a failed assertion and then "1200 passed seeds". A task's panic was stored in its handle, which nobody
  awaited, so an assertion inside a simulated task could fail unnoticed. A panic now fails its seed. That exposed seeds 50,126 and 121,143,
  in the verification of layers.

Eight bugs were planted, and 150 seeds found seven, each within the first 16. The eighth removed the second of a hand-over's two checks of the
generation, which matters only if a later compute starts during the drain. It is not in `scripts/plant-bugs`.

Idleness, the timeouts of a start and a stop, and the drain of transactions are still outside the simulation.
