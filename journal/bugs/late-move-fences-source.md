# A late or slow move emptied unlogged tables

An independent model that tested the core found two cases, whose scripts were lost. The model that fixed them read the code, and reproduced these.
No compute crashed in any, and no command failed.

| Schedule | Cause |
|---|---|
| The source restarted the compute before a late catalog write, and only then got its first unlogged table | Only a start with such a table [told the target](unlogged-tables-after-timeouts.md) |
| The target restarted before that write | It had the announcement only in memory |
| The source saw the new spec first | It killed a compute whose branch had another host |
| The source paused for a few seconds during `compute move` | The move became a failover after 0.7 s |
| The source's upload failed for over 30 s after the late write | The target gave up, although the source was up and had the tables |

Read, not run: a paused target, a second move with another target and a restarted source lost the announcement too. A start that was
paused after its last read of the store took its deadline for proof that nothing was uploaded.

**Fix.** The announcement is gone, and nothing is remembered about a move. The catalog already says whether a fence is pending. While it is, a fence or an
election first has every host suspend the earlier generations. A start asks a controller to do that, which skips the hosts that are down, and after 200 ms
also calls the hosts itself. A source that learns of its replacement stops cleanly. A move waits 30 s for a silent source. A start waits for as long as a host reports the upload.

**Rejected.** Storing the previous hosts in the catalog changes its format. Calling the hosts without a controller's diagnosis adds a timeout to each failover from a paused host.

**Limit.** A host that is silent for 0.7 s while a client connects is replaced as if it had crashed, also during a move. Nothing tells it from a dead one, and
waiting would close the branch's logged tables after each real failure.

**Cost.** One call to each compute host for a fence, and for the first start after it. A host that has dropped packets for over 2 s adds up to 400 ms to each.
A move or a drain off such a host takes up to 30 s more. A replaced compute with unlogged tables that is cut off from its log ends after 30 s, not at once.

**Tests.** `failover/late_moves.rs`. The simulation checks that a fence after a move has called the previous host.
