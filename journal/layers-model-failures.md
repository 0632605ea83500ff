# Two failures of the layers' model test

**Problem.** The model test had failed once, and its output was lost. Two concurrent loops on a loaded machine,
150 seeds a run, gave 6 failures in 24 runs. Half the runs used seeds 0 to 149. None was a wrong value from a read.

## A changed key was not listed (1 run, fixed)

Seed 93304 failed six times of six. To search inside a summary, `list_changed_keys` takes the view one LSN below its
end and extends the newest run by one. If that LSN is a branch point, the run is the parent's, and its next version
is not in the lineage. The search now returns every key there, and the seed is part of each run. It takes a record
that ends one byte above a branch point, which PostgreSQL's aligned WAL should not produce.

## A run's object did not exist (5 runs, open)

Seeds 27 (twice), 129, 4098 and 52499 got `Error::Damaged`: four times in `list_changed_keys`, and once in
`read_values` (52499). It depends on the schedule, since seeds 27 and 129 pass in most runs.

The cause is not established. One untested guess: the model fences previous owners with a flush, which may write
nothing if the new owner has no memtable. A previous owner's cleanup could then delete a run that the new owner's
manifest names, at once, because the test's `layer_deletion_grace` is zero. The deletion of a run that the stored
manifest still names is not excluded. To tell them apart, compare the missing run with the stored manifest at the failure.
