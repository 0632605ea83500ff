# A statement on a replica used an earlier staleness bound

**Found by** an independent model.

**Symptom.** `SET bunting.max_staleness = 0` and a query, in one pipeline or one string, lacked an acknowledged commit.

**Cause.** The setting was read once for each `recv`.

**Fix.** The session remembers the bound that it has awaited. If the setting is lower at the end of a statement, it waits again. That also covers `set_config`, `RESET` and the end of a `SET LOCAL`. Delivering one message for each `recv` would miss query strings. The setting's assign hook runs during aborts, where no wait can be cancelled. The parser's hook runs after a transaction has taken its snapshot.

**Cost.** A statement that lowers the bound waits for one round.

**Test.** `each_statement_sees_acknowledged_definitions_and_obeys_the_current_staleness`.
