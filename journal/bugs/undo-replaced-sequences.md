# Sequences repeated keys after an undo

An independent model that tested the recovery tools found the first two, and named the next two as leads.

| How it showed | Cause | Fix |
|---|---|---|
| A migration replaced a column's sequence. After its undo, inserts failed on the keys that the new one had issued | The old sequence returned with its own last value | It continues after the one that had its column or name, which is read under a lock |
| A default was pointed at a new sequence after a delete, and the undo did not advance that one | The sequence that the column owns could win over that of its default | The default's comes first |
| `TRUNCATE ... RESTART IDENTITY` of a table with text keys | Only numbers were compared with the sequence | A sequence behind a computed key gets its value from before the commits, if it was set back |
| A sequence that only an ORM calls was restarted with a truncation | No column leads to it | The same, if the commits set it back and deleted rows |
| A `setval` before the commits was missed, and an explicit key was taken for one | Both give the same state | The log of the sequence's page, which a promotion already reads, tells them apart |

## Wrong guesses

An earlier entry says that `setval` leaves no trace. It leaves one in the log, until that expires. After that the estimate of 1,000 steps
remains, and it also does for a sequence that is younger than its table.

A snapshot has a sequence's logged value, up to 32 ahead. Setting every sequence of a text key to it would have caused a gap in each undo,
so the comparison includes `log_cnt`.

The snapshot before a commit already shows a `setval` of that transaction, so a computed key needs the log too. For a sequence without a column
this stays open: its whole log would also show deliberate restarts, and nothing relates it to the restored rows.

## Cost

Gaps in those sequences. One more query per snapshot of a step that deleted rows, and a read of a sequence's log if a restored value is ahead of it.

## Tests

`undo_schema::sequences`.
