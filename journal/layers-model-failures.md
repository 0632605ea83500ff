# Two failures of the layers' model test

**Problem.** The model test had failed once, and its output was lost. Two concurrent loops on a loaded machine,
150 seeds a run, gave 6 failures in 24 runs. Half the runs used seeds 0 to 149. None was a wrong value from a read.

## A changed key was not listed (1 run, fixed)

Seed 93304 failed six times of six. To search inside a summary, `list_changed_keys` takes the view one LSN below its
end and extends the newest run by one. If that LSN is a branch point, the run is the parent's, and its next version
is not in the lineage. The search now returns every key there, and the seed is part of each run. It takes a record
that ends one byte above a branch point, which PostgreSQL's aligned WAL should not produce.

## A run's object did not exist (5 runs, three causes)

Seeds 27 (twice), 129, 4098 and 52499 got `Error::Damaged`: four times in `list_changed_keys`, and once in
`read_values` (52499). It depends on the schedule, since seeds 27 and 129 pass in most runs.

After each of 16 further failures, a new owner read the retained LSNs from the stored manifests, and verified
every run. So nothing was lost: only the reader's manifest was outdated. The test's `layer_deletion_grace` is zero.

| Seed | Cause | Evidence |
|---|---|---|
| 52499 | The model fences previous owners with a flush, which wrote nothing if the new owner had no memtable. A flush now completes the takeover | A test of that schedule. The seed has not failed since, but was not traced |
| 4098 | After a split, a shard deletes a shared run once no sibling's stored manifest names it. Only the grace protects a sibling's read in progress | A trace of manifests and deletions. With a grace of 2 s, this seed and 129 did not fail in nine runs |
| 27 | The model reopens a fenced handle, but its children keep reading through the old one | Reads through the fenced handle were counted, while every current handle verified |

The first fix was wrongly thought to cover all seeds. The last two still fail at times, outside the default seeds. A page
node answers this error by checking its ownership and repeating the read, and the model does neither. It should do the
same, and still fail if the stored manifest names the missing run.

## A wrong guess that was a fault too (fixed)

The first suspect was two splits in quick succession. The failures also occur with one shard, so it was not the cause.
But a shard of four fenced only the nearest ancestor that had a manifest. A shard of two that had not written one
yet stayed writable, and with its sibling could later delete the unsplit shard's runs, which the shard of four still
named. An adoption now stores a fenced manifest for each shard in between
(`second_split_fences_shards_that_have_no_manifest`).

## The retry hid a real gap (fixed)

For a while the model repeated a read that had missed a sibling's run, as a page node does. But the invariant is that cleanup deletes nothing that a read in
progress needs, and the page node counted each such read as damage.

| Option | Result |
|---|---|
| Retry inside the store | Not possible for a read that has already passed values to its visitor |
| Keep the run in the stored manifest until its readers end | Needs a new manifest version, which the previous release cannot read |
| Each shard stores the shared runs that it has released | Chosen. A release is final, so the list needs no compare-and-swap, and the previous release ignores the object |

The model again fails on any read error.
