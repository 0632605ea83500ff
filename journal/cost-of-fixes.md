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
