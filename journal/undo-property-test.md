# The oracle of undo's property test

An undo that skips every row keeps all other commits, so equal rows on a twin branch prove little if the
undo itself says which rows it skipped. The test needs its own verdict on each row.

## Options

| Option | Outcome |
|---|---|
| Run the other commits' statements on the twin | Not built: without the mistake, they match other rows |
| Replay recorded row changes on the twin | Chosen. The states in between violate constraints, so the twin drops them and adds them at the end, which is also an independent check |
| One exact set of skipped rows | Not built: of two deleted rows with one unique value, either may return |
| A required and a permitted set, each a fixed point | Chosen. They were equal in 56 of 64 cases |

## Wrong guesses in the first oracle

- It checked only that a restored row's foreign key has a parent, as the engine did. So both accepted that
  a skipped user's rows return and belong to a new user with the same key. A manual case showed that. With
  each parent's identity recorded, 4 of 80 seeds failed on that engine.
- It took a row's `tag` for its identity everywhere. A delete and an insert of one key are one update.
- It skipped a row whole if another commit wrote it between two named commits. Reversing the later change
  loses nothing, and is now documented.
- It called an inserted row a conflict under `--merge-columns` after a write of equal values.
- It ignored the letter case of a `citext` key. A row may depend on a skipped parent whose key differs
  only in that.

## Faults that the test found

- A false conflict if a later named commit wrote equal values.
- A false conflict under `--merge-columns` if both writes changed a generated column.
- A row that moved to another partition was listed twice as a conflict, and counted as the wrong action.
- `--merge-columns` does not merge such a row. That remains a limit, and the generator omits the case.

## Planted bugs

| Change to the engine | Failing seeds of the 60 in `make test` |
|---|---|
| Compare values instead of `xmin` | 12 |
| Lock rows only `FOR KEY SHARE` | 6 |
| Do not check references to a row that is removed | 6 |
| Count references from rows that the undo removes too | 21 |

64 cases took 50 s on a shared machine with 32 cores and a load average near 40.

## Review of the corrections

A model that had not written the test compared each correction above with [the manual](../docs/undo.md).

| Correction | Verdict |
|---|---|
| A parent's identity | Stricter than before |
| A delete and an insert of one key are one update | Permits two outcomes for such a pair and its children. The twin still compares every value |
| The later of two changes is reversed | The earlier one must be listed as a conflict, and the other commit's write must stay |
| Equal values under `--merge-columns` | The flag is defined by values. Without it, the write is a conflict |
| Letter case of a `citext` key | Permits a skip, and never a write |

Seeds 7000 to 7119 then had one failure, 7011, a fault of the oracle. One transaction truncated a parent and inserted its
key again, and a child of the new row returned as a child of the old one. The second correction exempted the children of
a pair's deleted row only, and now exempts those of both. 110 of the 120 cases had exactly one permitted outcome.
