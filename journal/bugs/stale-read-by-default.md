# The default setting could answer a stale read

**Found by** an independent model that compared the guarantees of 0.2.0 with the product's promise, which has no condition on clocks.

**Symptom.** A compute host is frozen with its clocks, another takes over and commits, and the host resumes. A client whose own clock had stopped too got a read without that commit.
A log node whose clock runs fast has the same effect.

**Cause.** `--read-verification auto` took the client's TCP timestamps as evidence that the lease still held. If every clock that the host can see has stopped,
the host's state is the same as if no time had passed. So no rule without a message is exact.

**Fix.** `quorum` is the default, also for existing tenants that never chose. `auto` stays as an explicit choice, with its assumption.

**Cost.** Each request that does not commit waits for a round trip to two log nodes. [The figures](../../docs/performance/reads.md) compare both modes.

**Test.** `default_answers_no_stale_read_although_the_client_is_frozen_too`. With `auto`, both of its sessions have a stale read. The other tests of that file set `auto`, which they used to get by default.

**A wrong guess.** The test first removed the whole pause from the client's timestamps, and passed with `auto` too. The client's clock was then behind the host's, which makes a request verify. It now loses all but 100 ms.
