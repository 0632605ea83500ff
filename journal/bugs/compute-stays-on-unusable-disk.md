# A running compute stayed on a full or read-only disk, and a rotation locked its owner out

**Found by** an independent model that injected disk faults.

**Symptom.** Beside an idle host, uncached reads failed for as long as the disk was read-only. On a full disk every rotation failed, and then neither password connected.

**Cause.** Such a host answers its pings, and only a suspended branch left it. The host refused each client until it had replaced the compute's verifier file, which needs space.

**Fix.** A controller moves the running computes once the disk has been unusable for 5 s, and another host's usable for as long. If the verifier file cannot be replaced,
the host overwrites it. A rotation that the host cannot store durably still fails, but the compute gets the new password.

**Rejected.** Marking the host down: a failover needs a new connection, and kills open transactions. Moving at the first report: hosts that share a disk report up to a second apart.

**Cost.** Sessions on such a host end as in a drain, also if they needed no disk. A single host with a read-only disk admits no client after a rotation.

**Tests.** `running_compute_leaves_a_host_with_an_unusable_disk`, `new_password_connects_after_a_rotation_has_failed_on_an_unusable_disk`
and `computes_leave_only_a_lasting_fault_beside_a_usable_disk`.
