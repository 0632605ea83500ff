# What the correctness fixes cost

`bunting bench --duration 15s --restores 15`, in three alternating runs on an idle machine with 32 AMD EPYC cores.
Cells are medians and ranges. The fixes were measured together, not one by one.

| | 5a2e65e | 281fde6 |
|---|---|---|
| Commits a second | 34,583 (29,306–34,875) | 34,452 (34,413–35,341) |
| Commit p99 in ms | 6.03 (5.93–6.98) | 5.77 (5.72–5.96) |
| Restore p50 in ms | 99 (98–130) | 124 (110–136) |
| Its request alone, mean in ms | 68 (66–68) | 86 (76–96) |

Only the restore's request is outside the earlier range. The likely cause is the command line's read of the
preconditions, which is one more request to the object store; that was not measured alone.

An independent model timed single undos on a loaded machine, at 5a2e65e and b9b72fc. One across a `VACUUM FULL` went
from 3.5 s to 30 s, and one of 100 dropped tables with serial columns from 3.1 s to 38 s.
Both now start snapshot computes for each rewrite or sequence.

## With term verification

The same method, on another such machine. pgbench is `bunting bench pgbench --scale 20 --script select-only,tpcb-like --clients 32 --duration 5s`, at a23b983.

| | 5a2e65e | a49a269 |
|---|---|---|
| Commits a second | 30,573 (30,148–31,232) | 28,618 (27,524–30,360) |
| Commit p99 in ms | 6.24 (6.24–6.42) | 6.82 (6.56–7.11) |
| Restore p50 in ms | 106 (102–116) | 150 (132–165) |
| Its request alone, mean in ms | 72 (63–73) | 91 (86–97) |
| pgbench select-only, tps | 133,882 (133,726–144,639) | 42,370 (39,706–42,732) |
| pgbench tpcb-like, tps | 9,191 (8,631–9,237) | 3,978 (3,958–3,997) |

In its two slower runs, a49a269 waited 15 and 19 s for the host's CPUs, against 2 to 5 s in the other four runs.
[Term verification](bugs/frozen-host-reads.md), measured alone, explains tpcb-like.

## With the later fixes

The same method, on a third such machine. The dense rows are from
`bunting bench dense --size 2GB --object-store-directory /dev/shm --warm-up 3s --duration 10s --restores 10 --phase commits,undo`.
`git show 5d64d7c8:docs/performance.md` has the results. In its slowest run, d832755 waited 17 s for the host's CPUs, against 2 to 9 s in the other five.
