# The undo ledger and publications

**Problem.** Undo and logical decoding each passed their tests, and none used both. Running the manual's commands in order showed that a publication
`FOR ALL TABLES`, which is Debezium's default, includes the ledger. Every undo failed for its lack of a replica identity. After an undo no
subscriber could start, because `pg_dump` omits the table.

| Option | Result |
|---|---|
| `REPLICA IDENTITY FULL` | Worse. The undo succeeds, and every subscriber stops at the ledger's first row |
| Filter it in the shim | Needs three parts: the executor's check, the output plugin, and the function from which a subscriber lists the tables |
| Create it in the template, where OIDs are low | Leaves out every stored tenant |
| An unlogged table | The ledger must commit with the undo |
| Change its OID to 16383 in the catalogs | Chosen. `is_publishable_class` excludes it everywhere, and stored ledgers keep their file and each row's `xmin` |

The change has a transaction of its own, because PostgreSQL rebuilds the cache entry of a relation that the current transaction has created, by its OID.
It waits for format version 3, because an earlier controller looks for the ledger from OID 16384 on, and would misread the undo of an undo.
