# A commit passed a log rate that had just been lowered

**Found by** `no_output_depends_on_a_commit_that_is_then_lost`, once, on a loaded machine. After `tenant set --log-rate 1`, a commit was still durable within seconds.

**Cause, by reading.** The host confirmed the new spec at once, but the compute's task applied its rate later. That task also reads each process's memory use, which can block it.

**Fix.** The log's throttle reads the tenant's limit from the current spec.

**Cost.** One read lock for each frame.

**Test.** `lower_log_rate_applies_while_a_memory_sample_blocks`. A preloaded library blocks the host's read of a process's status.
Its first run showed that this read also kept the host from answering pings, so the host counted as down. The read now leaves the runtime's worker first.
