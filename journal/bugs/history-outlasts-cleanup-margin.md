# `bunting history` failed with `time_out_of_range` after it had waited for a log quorum

**Found by** the fault test, in one run of `old-log-disk-in-partition` on PostgreSQL 18, which an independent model repeated.

**How it showed.** A listing without `--since` failed with "LSN 0/15AB400 is below the cleanup horizon 0/15ACFF0", 78 ms after a quorum had returned.

**Cause.** The period starts at the window's start when the request arrives. Cleanup stays only a margin behind the window, which is 2 s in that test.
The request then waited for the quorum, and cleanup passed the period's first commits before the page node read them. This order is inferred from the times in the logs.

**Fix.** If a listing fails with that error, and cleanup may have passed its start, the controller lists the present window. After three attempts the error is `unavailable`.
The error remains if the start is still kept, so the repetition hides no other fault.

**Rejected.** A history lease, as an undo takes. Its write would race with the same cleanup, and a listing needs no fixed period.

**Test.** None of its own. A test that paused two log nodes during a listing also passed without the fix: cleanup waits for the same quorum, and wins only by chance.
