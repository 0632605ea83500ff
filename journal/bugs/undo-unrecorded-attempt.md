# The repetition of an undo that had not reached the database reversed later commits

The model that made a failed undo record its end found this, and left it open.

## How it showed

`undo --since T --apply` failed as `unavailable` while the controller was down. The application committed a row. The repeated
command, which that error code invites, deleted that row.

## Cause

The end of the period was recorded only on the branch, so the repetition took its own time for the end.

## Fix

The command writes the time of its first attempt to a local file before it sends anything, and removes it after a success.
A repetition subtracts the elapsed time from the controller's request time, so the client's clock may have any offset. An end on the
branch still takes precedence. A preview and `--sql` read the file too, which an independent model found missing in the first version.

We rejected a record in the object store, because that store or the controller is usually what has failed. Requiring `--until` would
refuse the plain command of the previous release.

## What cannot be fixed

If a request never arrives, only its sender knows of it. A repetition from another machine, or from another client of the REST API, is
the same request as a first attempt at that time, whose documented end is now.

Take two histories. In one, machine A fails to connect at time 1, and machine B sends the command at time 2. In the other, A does nothing.
Every node and B have the same state and receive the same messages in both, so they act alike. But the right end is 1 in the first
and 2 in the second. Only a refusal of every period without `--until` is wrong in neither.

## Cost

One small file for each such undo that has not succeeded.

## Test

`undo_schema::crashes::a_period_without_until_ends_at_an_attempt_that_could_not_write`.
