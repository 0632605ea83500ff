# A log node with an old copy of its disk

## Problem

Stamps ([log-journal.md](log-journal.md)) detected a rollback only if a witness had heard of the lost
writes. With stamp uploads blocked, the fault test lost 2,042 acknowledged commits
([fault-test.md](fault-test.md)). The promise has to hold for a copy of any age.

Take members A, B and C. The writer is dead, C is unreachable, and B has restarted. Either B is intact, or
it was rolled back and C has the only copy of the last commit. A and B hold the same bytes in both cases,
so no protocol can both continue in the first and be right in the second.

## Options

The last was built first, and the shared-memory stamp was added to it. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Faster stamps | The window shrinks, and stays |
| Commit on all three nodes, and record each change to two in the object store | Every commit waits for the slowest disk, and a paused node stops commits for a timeout and an upload |
| A stamp in the machine's shared memory | Not enough alone: covers only a restart without a reboot, and is wrong if the disk ran elsewhere in between |
| Each restart is a membership change | Two catalog writes per log: 300 s for 30,000 logs at the default rate |
| Each restart is an election on all three | Fences idle and paused writers |
| Record clean stops in the catalog | Each wake must then erase that record before its first commit, so it needs an upload. It would keep suspended branches available in the case above |
| **A restart leaves each log unconfirmed, until the others bound what it can have promised** | Chosen. No disk write or round trip is added to a commit |

The stamps, the wait for witnesses at start, and 1.9 uploads a second per node are gone. So is the
writer's own check, which ended the identity of a disk that lacked an acknowledged frame: a paused writer
could have triggered it long after the repair, and destroyed a second copy.

## Wrong guesses

- **"A live writer can confirm a member."** The writer knows what B acknowledged, but not what B voted
  for. If B and C elected a successor, the old writer and the rolled-back B form a second quorum with A.
  The writer now needs C's answer, or a catalog read that shows no later generation.
- **"The catalog shows every successor."** A controller could run an election within the current
  generation. It now increments the generation first.
- **"Asking both peers is enough."** B acknowledges a frame, is rolled back, and asks A, which does not have
  the frame yet. A then acknowledges it, and the writer counts two. Numbering B's incarnations does not help,
  because the counter is rolled back too. Hence epochs and rounds, which need no order.
- **"A missing log is a new log."** The copy may be older than the log. But if every new log needed
  three nodes, no restore would open with one down, so the configuration lists the incarnations that
  were already running.
- **"A member must always catch up first."** The fault test found a livelock after `node remove`. The new
  writer needed the lagging member's vote. The controller needed an election to copy the log to it, and
  each generation that it started gave the writer 0.5 s to campaign again. The simulation missed it,
  because there every proposer learns of a lost disk. Beside a lost disk a member now needs no rank, and a
  controller does not wait for a superseded candidate.
- **"A resumed incarnation needs nothing from the controller."** A review found two logs that no repair pass
  would confirm. One was created while the node was down, and the pass skipped it because the incarnation
  was recorded as confirmed. The other was in the journal, but a kill had kept it from the restart record.
- **"A run without shared memory leaves no record."** It left the previous run's ID in the journal, so a
  record that it could not see would have vouched for a copy of the later run.

## Cost

With confirmation alone, the case above waited for C or for an operator, also when B was intact. With one
of three log nodes dead, any restart of another stopped every suspended branch. `overlap-faults-in-repair`
needed an operator in 10 of 11 runs, and `diverge-log-tails` could not finish. Accepting that was a
mistake: an ordinary restart has to rejoin while another node is down.

The argument above looks only at disks. Unless B's machine has rebooted, its shared memory tells the two
cases apart exactly. So a restart record there carries the incarnation and its confirmations over to the
next process, for one write to memory per group commit. To the protocol, such a restart is a pause that
loses commit hints and connections. The simulation takes it for half of its restarts, and both scenarios
are back in their strict form. What still waits is a reboot beside a dead node, with no running writer.

A record in the object store at a clean stop would cover planned reboots too. It was not built: the next
start would have to erase it before its first reply, so a log node could not start during an outage.

`send-late-log-tail` remains from the time in between. It produces a diverged tail in another way: the superseded writer sends it
afterwards, to the one node that missed the election. The first version of that passed without any
divergence, as a count of truncations showed. It diverged once the log node was stopped after the writer
and the controller was paused too.

Three restarts with 10,000 tenants, all but one never opened, and one under `pgbench`. This was a development
build on 32 shared cores with a load average of 97 to 133, so the figures are upper bounds.

| | |
|---|---|
| `bunting node start` | 0.42–0.49 s |
| Until every log is confirmed and the second pass is recorded | 20–27 s |
| Longest gap between commits | 51–84 ms, and 34 ms without a restart |
