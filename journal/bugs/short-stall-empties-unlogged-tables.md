# A stall of 0.7 s emptied unlogged tables

**Found by** the model that fixed [late moves](late-move-fences-source.md), which left it as a known issue.

**How it showed.** A compute host paused for a few seconds while a client connected. The branch started on another host with empty unlogged tables.
A suspension or a tenant's deletion in that pause did the same, and so did a designated successor after 375 ms.

**Cause.** Before a fence or an election, only the hosts that were up were asked to stop their compute cleanly.

**Fix.** That step now waits for a host that has been down for less than 10 s and does not refuse connections. Meanwhile the controller reads the boot state at the
log's end, and ends the wait if it has no unlogged relation or ends with a checkpoint. A successor has no controller, so the writer reports its unlogged relations in each poll.

**Rejected.** Listing such branches in the host's ping: a table that is created just before the stall, or a controller that starts in it, would be missed.
Delaying the catalog's move: it would keep the sessions, but cover no other fence.

**Limits.** A longer stall is still a crash, because nothing tells it from a lost machine. A successor does not know of a first unlogged table
from the last 50 ms before the stall. An election that no controller answers waits only 2 s.

**Cost.** A running branch with an unlogged table is closed for about 10 s, not 1 s, when its machine loses power or is cut off. After a killed process, a controller
adds five probes of 25 ms. For other branches, a fence or failover within 10 s of any host's failure adds one query of the log and one of a page node.

**Tests.** `failover/stalled_hosts.rs`.
