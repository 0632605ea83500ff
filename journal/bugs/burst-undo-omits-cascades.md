# The printed undo of a burst left out its cascades

An independent model that tested undo and history found this.

## How it showed

200 commits each deleted one user. The options that `bunting history` printed restored the users, but not the invoices that
`ON DELETE CASCADE` had removed or the references that `SET NULL` had cleared.

## Cause

A burst has too many commits to name, so its options are a period, one table and `--only delete`.

## Fix

They now include `--cascade`. In each table that an `ON DELETE` action reaches, it selects the updates and deletes of the commits that
deleted from the named table. An updated row that another commit of the period also wrote is a conflict, because the snapshots at the
period's ends cannot separate the two writes. The ledger records the other changes as not reversed.

The [writes of triggers](burst-undo-guesses-trigger-writes.md) cannot be selected, because the log does not say what wrote a row.

If a short burst's commits insert nothing and its period has no other commit, the options are only that period. They are then also
right for a program that does not know `--cascade`.

## Options that we rejected

- Printing the child tables without `--only` would reverse the application's writes to them.
- Printing the commits exceeds the limit of 100 groups as soon as the application commits between them.
- Making `--table` imply its cascades would change what existing commands reverse.

## Cost

A new field in the undo request and in a history event's `undo`. A controller of the previous release refuses it. A program that builds the
options from the earlier fields gets the earlier result. The undo is refused if the period truncated or rewrote such a table. Rows that a
trigger inserted are left out, and listed as such: they cannot be told from those of an application's commit that also deleted a row.
A listing searches the change index of up to 4 MiB of log for each burst of deletes.

## Tests

`recovery::history::the_printed_undo_of_a_burst_restores_cascaded_rows` and
`undo_schema::exactness::cascades_are_reversed_without_the_other_commits_of_the_period`.
