# A failover fenced a host that had long recovered

Found by an independent model that tested the core.

**How it showed.** A host stalled during an outage of the object store, and recovered. When the outage ended, the branch moved and its
unlogged tables were empty.

**Cause.** The decision was made once. The write of the maintenance job, the update queue and the object client then each retried for up to 8 s.

**Wrong guess.** A check inside the record's change is not enough. The object client repeats the same bytes without running the change again.

**Fix.** The controller watches the nodes while it writes. When one returns, it withdraws the change and plans again. The catalog runs the
change before each repeated attempt, and overwrites the version at which an unanswered attempt could still apply. An attempt in flight cannot be
recalled, so the target is told of the source, as in a late move, and stops that compute cleanly before its election.

**The same pattern elsewhere.**

| Decision | Result |
|---|---|
| A takeover of shards, and a move or drain whose host is down | Use the same code |
| A move after a clean stop | The source already announces a restart to the target |
| A change of a log's members, or of a shard's standby | Unchanged. A late write equals a node that returns or fails just after a timely one, which loses nothing |
| A disk recorded as destroyed | Unchanged. A registered disk overrides the entry |

**Limit.** If the controller has given up, and the store applies its unanswered write after the host's return, nobody tells the target.
A [later fix](late-move-fences-source.md) replaced the announcement, and closed that.

**Cost.** After an announcement, a later failover between the same two hosts in that generation first asks the source to stop. That takes 2 s
if it is paused, and up to the timeout of a shutdown if it answers without its log.

**Tests.** `late_failovers`, and the simulation's event "withdrawn failover".
