# A promotion exchanged the names, and then admitted no client

**Found by.** An independent model that tested the recovery tools, and one that tried faults reported for other systems.

**Symptom.** The production URL stayed closed after a promotion if a sequence's owner lacked `SELECT` on it, if a
`SQL_ASCII` database had a sequence whose name is not UTF-8, or if any database had the encoding `MULE_INTERNAL`.

**Cause.** The sequences were first read after the exchange, with the owner's privileges and in a UTF-8 session.

**Fix.** The whole merge runs before the exchange, without its writes. The three causes are gone too, so a promotion
that an earlier release left pending completes. `SELECT` is granted in a savepoint that is rolled back. The sessions
use `SQL_ASCII`, and a relay maps each byte to one character, because the client library sends only UTF-8.

**Rejected.** Failing on every error of the first run would refuse a promotion just when a faulty migration holds
locks or every connection. It skips locked and changed sequences, and passes a database's connection limit.
Addressing sequences by OID needs no relay, but cannot lock one, or read one that is not `is_called` on 15.
Skipping the sequences after a failure would repeat keys.

**Cost.** The sequences are read twice. Clients wait only for the second time.

**Tests.** `sequences::only_an_unreadable_sequence_fails_a_promotion_and_the_names_stay` and
`sequences::promotion_advances_sequences_in_every_encoding`.
