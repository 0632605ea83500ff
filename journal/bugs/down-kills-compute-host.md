# `bunting down` emptied unlogged tables and reported success

**Found by** an independent model that tested the operator's tools.

**Symptom.** With two log nodes dead, the command ended after 90 s with exit code 0, and the unlogged tables were empty. The documented change of the cluster secret had the same effect.

**Cause.** A clean stop needs the log quorum. The command ignored its own timeout and sent SIGKILL, and the procedure for the secret gave no order.

**Fix.** The command fails and leaves the host running. The procedure stops the compute hosts first, as the command does.

**Cost.** Such a cluster needs `--kill` or its log nodes to stop.

**Test.** `down_fails_instead_of_killing_a_host_with_unlogged_tables`.
