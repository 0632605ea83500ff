# An undo wrote to another table with a dropped table's OID

**Found by.** An independent model that let the OID counter wrap around. The second case was found by reading.

**Symptom.** The rows of a dropped table went into an unrelated one. Also, the ledger maps the old OID of a recreated object to
its new one for good, so a `regclass` value of a later table with that OID was redirected.

**Cause.** OIDs have no epoch, and the file number of a new table is its OID again.

**Fix.** A table is its OID together with the `xmin` of its row for `ctid` in `pg_attribute`, as in `diff`. If that differs between
two snapshots, the table's changes are refused. A mapping is ignored while an object has its old OID.

**Rejected.** Searching the log for the drop costs every undo a scan up to the head.

**Cost.** One more catalog query. `GRANT SELECT (ctid)` after the commits causes a false refusal.

**Tests.** `table-oid` and `oid-of-a-recreated-table` of `counters::a_reused_id_is_no_identity`.
