# An isolated successor fenced a healthy writer

**Found by** an independent model that tested the log.

**Symptom.** A successor's host was cut off for 75 s. When the partition ended, it took over from the idle writer, which emptied an unlogged table.

**Cause.** The writer renews its lease for 60 s after the last poll, and the successor retires after 30 s. But the successor
counted 25 ms for a tick that waited 500 ms for the log nodes, so it stayed armed for ten minutes.

**Fix.** The duration of each lease check counts toward retirement.

**Cost.** None.

**Test.** `isolated_successor_retires_while_the_writer_still_renews_its_lease`.
