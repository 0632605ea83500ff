# Bursts and migrations in the history

Scripts that imitate users' mistakes showed no event for 3,000 single-row deletes that emptied a table, or
for a cascade of 500 rows. The instant before a migration's last statement lay inside the migration. None
of the rejected options below was built, and the thresholds are judgements, not fitted to real traffic.

## Bursts

| Option | Why not |
|---|---|
| Detect them in the change index, at each query | It is read at about 4 GB of log per second, and a week at 40 MB/s is 24 TB |
| Store counts per table and second, and detect at each query | Every batch of every tenant would write them, and the default query would read a week of them |
| Store the event when the burst ends | An idle branch has no later record at which to notice the end, and a copy made right afterwards would never see it |

Ingest therefore tracks a rate per file, and rewrites a burst's entry as it grows. The usual rate is frozen
during a burst: a moving average would catch up with a runaway script in three minutes and end its event
early. The price is one event for the first hour of any new steady traffic.

Updates count only from transactions that write one table and insert nothing. Otherwise every start of an
ordinary workload would be a burst in each of its tables. `--all-commits` lists the rest.

## Migrations

The log does not say which session wrote a commit. Grouping all schema changes that are close in time
would give a hand-typed `DROP TABLE` the instant of an unrelated statement before it. A group therefore
needs a write to a migration tool's table, recognized by name.

My first rule closed a migration at any inserted row. A test with other DDL shortly before a tool that
inserts first gave that row to the wrong work. Now the next bookkeeping write decides, or without one, the
nearer commit. The first version also included commits whose summary yields no event, such as a large
delete in a TOAST table, and an undo would have reversed them unseen.

These rules are gone: the log now names the session ([provenance.md](provenance.md)).
