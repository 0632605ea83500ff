# A deletion just after a page node's failure emptied unlogged tables

**Found by** an independent model that tested the operator's tools. The previous release has it too.

**How it showed.** A shard's owner was killed, and a tenant or branch was deleted before the failover. The command took 90 s and succeeded. After the undelete, an unlogged table was empty.

**Cause.** A session's exit needed catalog pages. The compute asked for its current spec, which a controller refuses for a deleted branch. So the shard never moved, and the fence ended the shutdown.

**Fix.** After that refusal, the host sends `GetStoppingSpec`. While the fence is pending, it moves shards off nodes that are down, also in a deleted tenant's record.

**Cost.** One new internal request. A controller of the previous release refuses it.

**Test.** `deletions_keep_unlogged_tables_after_the_failure_of_a_page_node`.
