# Moving out by the guide lost rows and sequences

**Found by** two independent models. Every command of the guide succeeded, and the subscriber had 0 of 1,000 rows of a table with forced row security.
A sequence that `owner` could not read, or that had issued nothing since `RESTART WITH`, started at 1.

**Cause.** A subscriber's first copy runs as `owner`, under its policies. `pg_sequences.last_value` is NULL in both other cases, and the guide skipped NULL. Nothing compared the two sides.

**Fix.** The guide first lists what `owner` cannot read or a publication would break, and stops. It makes the branch read-only instead of trusting that the application has stopped,
reads each sequence's own row, and compares the names, columns and rows of all tables, the sequences and the large objects. It also copies the settings that generated columns depend on.
The publication names schemas, because `FOR ALL TABLES` includes the ledger of undo, and the subscriber's `spatial_ref_sys` is emptied first. A failed subscription ends the wait.

| Rejected | Why |
|---|---|
| `row_security=off` in the subscription's URL alone | The copy fails in the subscriber's log, after the publication exists, and sequences stay unchecked |
| `BYPASSRLS` for `owner` | Forced policies are meant to bind it |
| A command that moves out | A new feature |

**Cost.** Writes stop while both sides are read in full. A table cannot force row security during the move.

**Tests.** `moving_out::*` run the guide's own commands.
