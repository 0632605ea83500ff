# A dense tenant fell behind after ten minutes

**Found by** a run of `bench dense` at 15,000 commits a second for 30 minutes, with a window of two minutes.

**Symptom.** The page node's CPU time doubled, reads replayed 21 layers and 97 versions, the horizon stood still for minutes, and the object store and the disk cache filled.

**Cause.** Long jobs wrote runs that were replaced a minute later: a merge of the whole epoch just before its summary, and thinnings for the pins of deleted copies.
Thinning stops the horizon, which keeps those pins. Meanwhile no replaced run was deleted, and the jobs' outputs took the value table's disk space.

**Fix.** Those jobs wait, a deletion waits only for manifests that may name its runs, and an epoch is sealed before it outgrows the disk cache. [The journal](../steady-state.md) has the figures.

The layers now stay bounded. The page node's CPU time still rises as the tenant grows, so the latency targets remain missed. This shows it, on a cluster with `--retention 2m`:

```sh
bunting bench dense --running --size 6GB --phase commits --rate 15000 --warm-up 20s --duration 30m --restores 200
```

**Tests.** `compaction::steady_state_tests`, `long_merge_of_the_oldest_runs_waits_for_the_end_of_the_epoch_until_the_tier_has_doubled`, and in `layers/tests/store/retention.rs`: `read_in_progress_keeps_no_more_after_ten_times_the_writes`,
`busy_branch_thins_a_long_epoch_two_windows_after_its_end` and `epoch_is_sealed_before_its_runs_outgrow_the_disk_cache`.
