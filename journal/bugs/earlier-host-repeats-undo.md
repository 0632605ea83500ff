# During an upgrade, an earlier host does not recognize an undo (open)

**Found by** an independent model that checked [the ledger's keys](upgrade-forgets-idempotency-keys.md).

**Symptom.** A host of 0.2.0 runs the repetition of a keyed undo with `Bunting-Branch-Id` that release c1fd502 has applied, or of a `--column` undo that a newer host has applied to rows that were inserted and updated.

**Cause.** That released program looks for one request ID, and reads the ledger by its own rules.

**Not fixed.** Only the controller could act, and it cannot read the ledger to choose the ID, because a worker on the host does. Refusing would stop every undo of the command line, which always sends a key, until each host is upgraded.
Refusing only `--column` there is possible, and was not built. Both cases end with the upgrade.

**Test.** `a_host_of_the_previous_release_recognizes_a_keyed_undo_of_the_earliest` is expected to fail.
