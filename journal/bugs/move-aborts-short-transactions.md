# A move aborted transactions after 0.2 s

**Found by** independent models that tested the clients and three zones.

**Symptom.** Under consecutive transactions of 0.6 s, nearly every move aborted one, although the documents allow 3 s.

**Cause.** The move waited for a moment with no transaction older than 200 ms, which is just after one has begun, and then allowed 200 ms. A failed query also counted as no open transaction.

**Fix.** The transactions that are open when the drain begins get 3 s. Shedding declines the move if they outlast that, or if the query fails.

The first version still admitted new clients after 250 ms, and then closed their logins. An independent model that tested the fix found that. They now wait for the drain's end.

**Cost.** Other clients wait for those transactions, up to 3 s instead of 0.2 s.

**Test.** `move_lets_a_transaction_that_has_just_begun_commit`.
