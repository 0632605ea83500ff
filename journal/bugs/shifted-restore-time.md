# A restore's time was silently changed

**Found by** an independent model that tested the clients.

**How it showed.** A controller paused for 4 s, and `--at "5 seconds ago"` gave a copy from after the mistake.
`HH:MM:60Z` became second 59. A review added that an undo lowered a future `until`, differently in each attempt.

**Cause.** The controller evaluated the text when an attempt ran. The time parser clamps second 60.

**Fix.** The command line reads the controller's time first, and sends it with every attempt. That read can be paused
too, so one that takes over 250 ms is repeated up to three times, each less the time that has passed on the client's
monotonic clock, and the earliest result counts. The client's wall clock is not used, because its skew would become a
wrong restore. Second 60 is the next minute, as in PostgreSQL. An `until` more than 500 ms ahead is refused.

**Cost.** The time is late by up to the shortest delay of those reads. A REST client must send `Bunting-Request-Time` or an absolute time.

**Tests.** `relative_time_counts_from_the_start_of_the_command`, `reads_second_60_as_the_next_minute`.
