# A controller without the storage nodes and the hosts kept its maintenance jobs

**Found by** an independent model that tested the core.

**Symptom.** One controller reached only the object store and the other controllers. It stayed `up`, so no controller ran the fences and expiries of its tenants.

**Cause.** It counted as cut off only if a compute host reported a log node that it lacked, and it reached no host.

**Fix.** Controllers report the log disks that they reach too. That also keeps such a controller from replacing or removing those log nodes.

**Rejected.** Letting any controller take an overdue job: a job stays due while its cleanup is queued, and one that fails is replaced before it is overdue.

**Test.** `controller_that_reaches_only_controllers_loses_its_jobs`.
