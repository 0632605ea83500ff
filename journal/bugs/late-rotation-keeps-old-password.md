# After a failed rotation that took effect, only the old password logged in

**Found by** an independent model that tested the core.

**Symptom.** `tenant rotate-password` failed as `unavailable`, and the store applied its write later. The URL that `branch show` printed was refused, until a client used another proxy.

**Cause.** Only the request gave the password to running computes, and a cached route carries the old one.

**Fix.** A rotation stores a maintenance job first. Each job, and each request that reads a URL, sends the current spec to the running computes of rotated branches.
A suspended compute starts from a controller's spec anyway.

**Rejected.** Closing the routes first, [as a promotion does](unconfirmed-promotion-loses-commits.md): a rotation ends no session. Running the whole rotation in each job: that calls the log nodes of every branch.

**Cost.** One more write for a rotation. In a tenant that has rotated, two calls to the compute host for each job and each read of a URL, for at most 2 s.
Until then the old password works, which a failed rotation permits.

**That was incomplete**, as another such model read: a job ignored a silent host. It now stores another job, 10 s or a quarter of the host's down time later.

**Tests.** `failed_rotation_reaches_a_host_that_was_silent_during_its_job` and `url_that_is_printed_after_a_late_rotation_opens`.
