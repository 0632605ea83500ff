# The history miscounted a transaction that wrote over 4,096 tables

**Found by** an independent model that listed the contradictions between the documents.

**Symptom.** A `DELETE` of 4,200 rows in 4,200 partitions was listed with 4,096 rows. The same transaction's `DELETE` of 500 orders was not listed.

**Cause.** Ingest counted no further relations, to bound the state that it encodes with each batch.

**Fix.** The limit is gone. A transaction keeps a lock on every relation that it has written, so PostgreSQL's lock table is a bound already.

**Rejected.** Counting again during the query, as for merged subtransactions. If the first 4,096 relations have only inserts, the commit stores no summary, and no query finds it.

**Cost.** By calculation, about 10 bytes for each further relation in the ingest checkpoint, while such a transaction is open. Stored summaries keep their counts.

**Test.** `counts_the_rows_of_thousands_of_tables_in_one_transaction`.
