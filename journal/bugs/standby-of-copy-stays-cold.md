# After a promotion, the standby downloaded nothing

**Found by** an independent model that tested the page service.

**Symptom.** `main` was a promoted copy. Its standby held 1.6 of 257 MB and reported nothing missing. When the owner and
the object store failed, reads hung.

**Cause.** Coverage was required for a root branch and for one with 64 MiB of its own log. The documented third case,
a standby, was not implemented.

**Fix.** An active standby requires coverage.

**Cost.** A standby also downloads the state of a short-lived copy, which counts towards its tenant's share of the disk.

**Test.** `standby_of_a_copy_covers_the_runs_that_it_inherits`.
