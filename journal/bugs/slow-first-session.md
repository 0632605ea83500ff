# A start with slow page reads never completed

**Found** once in [a zone's loss](../fleet-load.md#the-loss-of-a-zone), and reproduced by the model that fixed it.

**How it showed.** Three zones ran with one network namespace for each machine, on a release build of 99fba4a9. `tc` limited each page node's traffic to the compute hosts, and a client woke a suspended branch.

| Rate | Result |
|---|---|
| 60 kB/s | Connected after 7.0 s |
| 25 kB/s | Connected after 14.9 s |
| 12 kB/s | Two starts failed after 15 s each, and the client got "the compute's first session timed out" after 31 s |

**Cause.** The host's first session had 15 s, although a page request has 30 s and a start 60 s. Each new start began with an empty cache.

**Fix.** Only the start's timeout applies. Why pages were slow in the zone's loss is still unconfirmed.

**Cost.** A start whose first session hangs fails after 60 s, not 15 s.

**Test.** `start_completes_with_a_slow_first_session`.
