# One tenant could make the kernel end another's compute

**Found by** an independent model that adapted public bug reports about other systems.

**Symptom and cause.** Without `--memory-limit`, the kernel ends the largest process. A tenant with many small sessions filled the host, and a neighbour's larger backend was chosen.

**Fix.** The host gives the processes of the tenant with the most memory, over all its branches, `oom_score_adj` 1000, and the others 500. A compute's memory is
sampled after each 100 ms of its CPU time, at most twice a second. A process also gets an error past 75% of the host's memory, through `RLIMIT_DATA`.

**A fault of the first version**, found by an independent model that tested clients: at that limit an allocation of the shim aborted the process, and
with it the compute. The shim's allocator now raises the limit for its own allocation. A first test, which filled the memory with cursors,
passed without the fix, because the shim had already allocated its buffers.

**Rejected.** A default control group. It needs privileges, a tenant can multiply it with branches, and no fixed share prevents exhaustion when the others use the rest.

**Cost.** One file read for each process of a busy compute twice a second. The ranking is up to 1 s old, and omits the snapshot computes of undo and diff.

**Tests.** `compute_cannot_take_all_of_its_hosts_memory`, and `kernel_would_end_the_tenant_with_the_most_memory_although_its_processes_are_smaller`, which reads the kernel's ranking and exhausts nothing.
