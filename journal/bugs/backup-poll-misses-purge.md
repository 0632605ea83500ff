# A poll of the backup could see a purge's deletion without its record

**Found by** an independent model, by reading. It was not reproduced on a cluster: a purge must fall between two concurrent requests.

**Symptom.** The reported time could pass commits of a purged log, which a recovery from the earlier record would lack.

**Cause.** A poll asked each log node for its logs and its records at once. Records from before a purge, with logs from after it, lowered the log's targets.

**Fix.** The records are listed once every node has answered for its logs. An order within each node is not enough, because the record and the log can be on different nodes.

**Cost.** A poll takes one more round trip.

**Test.** `poll_that_misses_a_purged_log_has_the_record_of_its_purge`.
