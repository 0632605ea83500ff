# A repeated undo reversed later commits

An independent model that reviewed the causes of other bugs found this.

## How it showed

`undo --since T`, repeated as the manual advises after a lost response, deleted the 50 rows committed since the first
undo. With `--only delete`, it restored a keyless row twice.

## Cause

The default of `until` was evaluated again, so the repetition named more commits. The ledger matches only equal sets of
commits.

## Fix

The first undo writes the end of its period to the ledger, under a digest of `since`, the tables and the kind. A
repetition reads that end before it resolves commits. Any other period without an end is a conflict if it overlaps an
earlier undo of the selected tables. That also covers relative times and the entries of earlier versions.

## Cost

Commits are resolved after the session opens, and no longer beside it. To reverse everything since T a second time, pass
`--until now`. An undo that never committed records nothing, so its repetition has a later end.

## Tests

`undo_schema::exactness::a_repetition_without_until_keeps_later_commits`. We also applied 22 undos with the binary of
5a2e65e and repeated them with the new one. None changed a row: 20 counted as reversed, and the two without `until` were
refused.
