# A membership change fenced a healthy writer

**Found by** `measure_fleet`: one of 10,000 established writers stopped with "fenced by term 1.2" during a reboot and a drain. An independent
model found this cause by reading. That run's logs are gone, so the match rests on the term and the circumstances.

**Cause.** A query creates the log on a new member. If an uploader then sends it the archived position, it skips there, and has the writer's
term but not its term map. While the whole log is archived, its rank equals the others', and the highest disk ID won that tie. The controller took
that for an unfinished election. After 500 ms it raised the writer generation, and campaigned for the next term, 1.2. That restarted the compute, and lost no commit.

**Fix.** Of logs with equal rank, a poll prefers one that is synchronized. Equal ranks mean equal logs, so each choice is safe.

**Test.** `new_member_that_skips_to_the_archived_position_is_no_abandoned_election`.
