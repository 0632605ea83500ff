# During an upgrade, an earlier host did not recognize an undo

**Found by** an independent model that checked [the ledger's keys](upgrade-forgets-idempotency-keys.md).

**Symptom.** A host of 0.2.0 runs the repetition of a keyed undo with `Bunting-Branch-Id` that release c1fd502 has applied, or of a `--column` undo that a newer host has applied to rows that were inserted and updated.

**Cause.** That released program looks for one request ID, and reads the ledger by its own rules.

**Fix.** At format version 3, the controller looks for the ID of c1fd502 in the ledger through a service session, and gives the worker that ID if it is there. No node of c1fd502 can add one meanwhile.
An upgraded worker refuses a `--column` undo of commits that inserted and updated a row until the controller reports format version 4. So no such entry exists while 0.2.0 can run, whichever release the controller has.

| Rejected, without a trial | Why |
|---|---|
| Refuse each keyed undo on an earlier host | The command line always sends a key |
| Run the worker in the controller, as at format version 2 | A tenant's undo would use the controller's memory, and an earlier controller would still choose an earlier host |
| Refuse `--column` only on an earlier host | The same for an earlier controller |

**Wrong guess.** The bug was first left open because the controller "cannot read the ledger". It opens service sessions for promotions and maskings too.

**Cost.** Until the upgrade ends, one more session for each keyed undo with `Bunting-Branch-Id`, and that refusal, also if the inserted and updated row is in an unselected table.

**No fix is possible** for a keyed undo of c1fd502 that a controller of 0.2.0 gives to a host of 0.2.0. No program of this release takes part in either request, so `docs/upgrades.md` gives the order.

**Tests.** `a_host_of_the_previous_release_recognizes_a_keyed_undo_of_the_earliest`, which was an expected failure, and `a_column_undo_of_inserted_rows_is_refused_while_the_previous_release_can_repeat_it`.
