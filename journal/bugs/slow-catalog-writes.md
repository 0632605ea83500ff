# A store whose writes took over 5 s failed every catalog write

Found by a model that read the object client.

**Cause.** The first attempt was cancelled after 5 s, and the call after 8 s, so no attempt could see its response.

**Fix.** A slow PUT of the catalog or the audit log continues for up to a minute more, with doubled attempts, while the store answers a read
every 4 s. Later calls start with three times the last write's duration. An error after 8 s, or a store that answers nothing, still ends the call.

**Wrong guess.** That was enough for a failover, but a restore still gave up on its log's upload after 8 s. It now waits for five times the
controller's last write, up to 32 s. A request as a whole still has 55 s.

**Rejected.** A longer timeout for all would also delay each refusal during an outage.

**Cost.** If writes hang while reads succeed, a request fails after 68 s instead of 8 s. One HEAD in 4 s for each slow write.

**Tests.** `catalog_write_is_confirmed_by_a_store_that_takes_ten_seconds`,
`failover_and_restore_succeed_while_each_write_to_the_store_takes_six_seconds`.
