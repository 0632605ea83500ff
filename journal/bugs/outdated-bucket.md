# A backup passed for the bucket, and a dead URL blocked restarts

Found by an independent model that tested the nodes, and by reading.

**Cause.** Only a running peer could tell a copy from the original, and only log nodes waited for that comparison.

**Fix.** Controllers keep a heartbeat counter in the store and on disk, and refuse a new location that is behind it. Every role delays its
writes until its first comparison. A node that cannot write a probe suspends its writes until it has compared again, so its peers need not wait.

**Limits.** A backup from the controller's last 5 s passes, and so does any backup for a controller without its data directory.

**Cost.** A GET and a PUT per controller in 5 s. A paused peer delays a starting node's writes by 1 s.

**Tests.** `wrong_store`.
