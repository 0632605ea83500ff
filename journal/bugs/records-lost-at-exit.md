# An exit during an outage lost audit records and usage

Found by a model that read the documentation.

**Cause and fix.** Uploads were retried from memory. They are now saved in the data directory, and the next start completes them.

**Tests.** `restart_is_audited_although_its_controller_stops_during_the_outage`, `usage_is_stored_although_its_host_exits_during_an_outage`.
