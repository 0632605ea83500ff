# An accepted undo failed when its commits left the window

An independent model that tested the recovery tools found this.

## How it showed

With a window of 10 s, an undo of 100 groups of commits was accepted, failed as `time_out_of_range`, and could never succeed afterwards.

## Cause

Each of its reads was checked against the current window, and nothing kept cleanup from passing its snapshots.

## Fix

Its reads are checked against the window at its start. A lease in the object store holds the tenant's cleanup time there. It is first written
after a quarter of the cleanup margin, so a short undo writes none. A read outside the current window is confirmed against the published
horizon, so a lost lease causes a failure and no incomplete list of changes.

We rejected a pin in the tenant's record. That needs a new format version, and a crashed controller's pin would need an expiry as well.

## Cost

One LIST in each maintenance job, and a PUT every 30 s of a long undo. A controller of the previous release ignores leases.

## Tests

`undo_schema::retention`.
