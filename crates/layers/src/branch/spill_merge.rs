//! Merges staged runs on the local disk. Hours without the object store leave thousands of them, and
//! each read would consult every one.
//!
//! Invariant: the first `STAGED_RUNS_MAX` staged runs are never replaced, because an upload may be
//! about to publish them.

use std::sync::Arc;

use super::flush::STAGED_RUNS_MAX;
use super::{BranchCore, StagedRun, State};
use crate::Result;
use crate::chain::LsnRange;
use crate::compaction::Input;
use crate::run::{Run, RunReader, StagedObjects};
use crate::view::{Layer, Source};

/// Bounds the disk space that a merge needs beside its inputs.
const INPUT_BYTES_MAX: u64 = 16 << 30;

impl BranchCore {
    /// Starts a merge of each `merge_fanout` consecutive runs that were merged equally often.
    pub(super) fn start_spill_merges(self: &Arc<Self>, state: &mut State) {
        if state.staged.len() <= STAGED_RUNS_MAX {
            return;
        }
        let (spill, fanout) = (&self.store.spill, self.get_geometry().merge_fanout);
        let free_bytes = spill
            .get_limit_bytes()
            .saturating_sub(spill.get_byte_count());
        let is_same_tier = |left: &StagedRun, right: &StagedRun| {
            left.merge_count == right.merge_count && !left.is_merging && !right.is_merging
        };
        let tiers = state.staged.make_contiguous()[STAGED_RUNS_MAX..].chunk_by_mut(is_same_tier);
        // A tier waits for the runs that will join it at its start, or those would stay too few to merge.
        let (mut tiers, mut unfinished_merge_count) = (Vec::from_iter(tiers), None);
        tiers.retain(|tier| {
            let is_waiting =
                unfinished_merge_count.is_some_and(|count| count < tier[0].merge_count);
            if !is_waiting {
                let is_unfinished = tier[0].is_merging || tier.len() >= fanout;
                unfinished_merge_count = is_unfinished.then_some(tier[0].merge_count);
            }
            !is_waiting
        });
        for inputs in tiers
            .into_iter()
            .rev()
            .flat_map(|tier| tier.chunks_exact_mut(fanout))
        {
            let runs = inputs.iter().filter_map(|input| input.run.as_ref());
            let byte_count: u64 = runs.map(|(run, _)| run.layout.byte_count).sum();
            if byte_count > INPUT_BYTES_MAX.min(free_bytes / 2) {
                continue;
            }
            let Ok(permit) = self.store.spill_merge_permits.clone().try_acquire_owned() else {
                return;
            };
            inputs.iter_mut().for_each(|input| input.is_merging = true);
            let (core, inputs) = (self.clone(), inputs.to_vec());
            self.spawn_task(async move {
                let output = core.merge_staged_runs(&inputs).await;
                drop(permit);
                core.update_state(|state| core.install_merged_run(state, &inputs, output));
            });
        }
    }

    async fn merge_staged_runs(
        self: &Arc<Self>,
        inputs: &[StagedRun],
    ) -> Result<Option<(Arc<Run>, Arc<StagedObjects>)>> {
        let runs = inputs.iter().filter_map(|input| input.run.as_ref());
        let readers = Vec::from_iter(runs.map(|(run, objects)| RunReader {
            staged: Some(objects.clone()),
            ..self.create_reader(run)
        }));
        let Some((first, last)) = readers.first().zip(readers.last()) else {
            return Ok(None);
        };
        let lsns = LsnRange::new(first.run.lsns.floor, last.run.lsns.ceiling);
        let mut view = self.create_view();
        view.sources
            .extend(readers.iter().rev().map(|reader| Source {
                lsns: reader.run.lsns,
                layer: Layer::Run(reader.clone()),
            }));
        let tombstones = view.load_tombstones().await?;
        let input = Input::from_history(readers, self.get_geometry().batch_bytes).await?;
        self.stage_run(input, lsns, tombstones).await.map(Some)
    }

    fn install_merged_run(
        self: &Arc<Self>,
        state: &mut State,
        inputs: &[StagedRun],
        output: Result<Option<(Arc<Run>, Arc<StagedObjects>)>>,
    ) {
        let (first, last) = (&inputs[0], &inputs[inputs.len() - 1]);
        let start = state
            .staged
            .partition_point(|it| it.end.lsn < first.end.lsn);
        let end = state
            .staged
            .partition_point(|it| it.end.lsn <= last.end.lsn);
        state
            .staged
            .range_mut(start..end)
            .for_each(|it| it.is_merging = false);
        match output {
            Ok(run) if start >= STAGED_RUNS_MAX => {
                state.staged.drain(start + 1..end);
                state.staged[start] = StagedRun {
                    run,
                    end: last.end.clone(),
                    merge_count: first.merge_count + 1,
                    is_merging: false,
                };
                metrics::counter!("bunting_page_spill_merges_total").increment(1);
                self.start_spill_merges(state);
            }
            Ok(_) => {}
            // The next flush repeats the merge.
            Err(error) => tracing::warn!(branch = %self.key, %error, "cannot merge spilled layers"),
        }
    }
}
