# A move to a host with another ICU gave wrong index results

**Found by** an independent model that compared the documented limits with the design goals.

**Symptom and cause.** An index is ordered by the library that built it. With another version PostgreSQL sends a warning, which
drivers discard, and uses the index. Its standbys have the same fault, but there an operator chooses the machine.

**Fix.** The shim's log hook acts on that warning. For a named collation on which any object depends, it raises an error before PostgreSQL caches
the collation, which covers indexes, partitions and constraints alike. For a database's collation, the session cannot use or create
tables. `owner` may now refresh the predefined collations.

**Four faults of the first version**, found by an independent model that tested clients with two real versions of ICU:
- PostgreSQL records no dependency on the pinned collation `unicode`, so its indexes were used. Every use of it is now refused.
- `REINDEX` ran before the database's refresh. After a move back, the catalog's version was right and the index was not. It now needs the refresh first.
- After an upgrade of ICU, a new tenant could not use `COLLATE` in a table. DDL now refreshes the unused collations that it names.
- Undo and diff could not read any instant before a database's refresh. They now read it without indexes or partition pruning.

**Rejected.** Refusing every outdated collation: all tenants share one template, so after an upgrade of ICU even a new tenant's
`ORDER BY ... COLLATE` would fail. Hiding indexes from the planner: uniqueness checks and partition routing do not ask it.
Restricting placement: it needs a new stored format, and does not see an upgrade in place.

**Not covered.** A library that reports no version, such as the case mapping of `C.UTF-8`. Autovacuum's merge of a GIN index's pending list under an
outdated database collation. A session that has used a collation in a refresh that it then rolls back. Hosts with an older version of an extension.

**Cost.** On such a host, the affected statements fail until the compute moves back or the owner reindexes.

**Tests.** `versions/collations.rs`, which changes the recorded versions.
