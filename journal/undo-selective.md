# Undoing one role's commits among others

**Problem.** A bug that runs for days makes thousands of commits, each between other sessions' commits. Every such group was a
step with two snapshot computes and a join over all staged rows, so there was a limit of 100 groups.

## Options

None of the rejected ones was built, so their costs are estimates.

| Option | Result |
|---|---|
| Raise the limit | Two computes for each commit, and time that grows with the square of the groups |
| Extend a step until a version is visible at neither of its ends | Needs no new reader. But one hot row, or a row that was inserted just before the bug wrote it, ends each step |
| One step, and a snapshot for each set of inner versions that exist together | The same number of computes in those cases |
| One step, and inner versions from their pages | Chosen. It needs three computes, and one page for each inner version |

The planner follows rows by position through all commits of the selected tables. The named commits alone are not enough:
after a vacuum, another row can take the position of a version that one of them wrote.

Up to 8 groups stay separate steps, which are exact in more cases: moves between partitions, rewrites and earlier undos.

## What the step's bounds no longer prove

The checks of foreign keys assumed that a restored child is older than its step. With other commits inside, a key can pass through
several rows. Each change now carries the positions between which its old version lived. A current parent whose version is older than
the child's change needs no more. Only a parent that was both created in the step and updated afterwards costs a snapshot.

**A wrong guess.** The first version left a change unlinked from that of an earlier step if another commit had updated the row in
between. That looked merely conservative, but one `CREATE INDEX` in the period gave 7 false conflicts in a test of 150 commits.
A step with earlier steps now also records where each row was at its start.

## The ledger

An entry named its commits as ranges of the log, and 100,000 ranges in each entry would make later undos quadratic. It now has each
step's span, and a negative range made from a digest of the commits and the column filter. A new column would have needed a change of
every comparison, and of the packed form. An undo of another subset of that span is then another undo, whose rows conflict.

## Column types

Converting a column back before the rows would rewrite the table, and so change the positions and transaction IDs by which rows are
identified. So the rows return under the new type, and the conversion follows. That is exact only if the new type represents every old value,
which the snapshot before the step decides. A narrowing conversion such as `numeric` to `integer` therefore stays refused.

## Measurement

A period had 542,000 commits of four sessions. 2,000 of them, each an update of one row, came from one application, and 5,400 others updated other rows
of that table. `undo --application --apply` took 1.6 s and left the other commits' rows unchanged. That is one run of a debug build with its data in memory,
on a machine with other load.
