# Selections and repetitions of an undo that are not exact

**Found by.** The generator in `undo_twin/migrations.rs`, which a model wrote.

**Symptoms.** Of the first 270 further seeds, 7 showed one of the last five cases below, and 2 a mistake of the test's model.

- `--only` takes a delete and an insert of one key for an update, and a move to another partition for a delete and an insert.
  The generator therefore passes no `--only` for such periods.
- `--table` reverses an exchange of keys, and leaves other tables' children with the wrong parents.
- `--table` recreates a foreign key on another table that has taken its parent's name.
- `--only update` succeeds without reversing a column whose type the commits changed.
- A repetition with another `--table` recreates a table again.
- A repetition fails after a restored column was dropped.

**Cause and fix.** Not investigated.

**Tests.** The expected failures in `undo_twin::known_issues`.
