# The undo of an undo missed two kinds of replaced row

The model that wrote the ledger's lists suspected both from reading the code. Tests then showed them.

| How it showed | Cause | Fix |
|---|---|---|
| The previous release reversed a delete and an insert of one key, and then reversed that undo. A third undo gave later children to the other row | That release deletes the first undo's entries, so its update looked like an ordinary one | The entries are read from the snapshot before the second undo |
| Two rows exchanged their keys and partitions in a period with a rewrite. The undo of its undo accepted `--table` with one partition, which leaves one row twice and loses the other | The first undo updated both rows, and listed them as replaced but not as moved | The list has a marker if that undo could not pair its moves, which gives the existing refusal |

The marker is a position that no file has, so the format is unchanged.

Tests, in `undo_schema::restorations`: `the_log_shows_which_rows_an_undo_of_the_earlier_release_has_replaced`, and the scenario `exchanged-partitions`.
