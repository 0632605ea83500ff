# Two failures of the layers' model test

**Problem.** The model test had failed once, and its output was lost. Two concurrent loops on a loaded machine,
150 seeds a run, gave 6 failures in 24 runs. Half the runs used seeds 0 to 149. None was a wrong value from a read.

## A changed key was not listed (1 run, fixed)

Seed 93304 failed six times of six. To search inside a summary, `list_changed_keys` takes the view one LSN below its
end and extends the newest run by one. If that LSN is a branch point, the run is the parent's, and its next version
is not in the lineage. The search now returns every key there, and the seed is part of each run. It takes a record
that ends one byte above a branch point, which PostgreSQL's aligned WAL should not produce.

## A run's object did not exist (5 runs, fixed)

Seeds 27 (twice), 129, 4098 and 52499 got `Error::Damaged`: four times in `list_changed_keys`, and once in
`read_values` (52499). It depends on the schedule, since seeds 27 and 129 pass in most runs.

After each of three further failures, a new owner read every retained LSN from the stored manifests, and verified
every run. So nothing was lost: only the failing handle's manifest was outdated. The model fences previous owners
with a flush, which wrote nothing if the new owner had no memtable. A previous owner's cleanup could then delete a run
that the new owner had loaded, at once, because the test's `layer_deletion_grace` is zero. A flush now always
completes the takeover. The model is unchanged.

## A wrong guess that was a fault too (fixed)

The first suspect was two splits in quick succession. The failures also occur with one shard, so it was not the cause.
But a shard of four fenced only the nearest ancestor that had a manifest. A shard of two that had not written one
yet stayed writable, and with its sibling could later delete the unsplit shard's runs, which the shard of four still
named. An adoption now stores a fenced manifest for each shard in between
(`second_split_fences_shards_that_have_no_manifest`).
