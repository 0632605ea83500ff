# A failover waited without a limit for an upload that could not happen

Found by an independent model that tested [the fix for late moves](late-move-fences-source.md), which had caused it.

**How it showed.** The host of a branch with an unlogged table lost the object store and the page nodes, while other hosts still reached it.
It counted as down, and the whole branch stayed closed until the partition ended.

**Cause.** The old host stopped its compute cleanly, and kept reporting the pending upload. Each report renewed the new host's timeout of 30 s.

**Fix.** The new host asks a controller about a host that reports an upload, and ignores the report if that host is down. Without a controller's response it keeps waiting.

**Rejected.** A limit on the whole wait: it would empty the tables of a healthy host whose uploads the store refuses.

**Cost.** Such a failover takes 30 s, and the unlogged tables are then empty, as after a crash. One new internal request.

**Test.** `start_stops_waiting_for_the_upload_of_a_host_that_is_down_but_answers`.
