//! Compaction decisions, as pure functions of a manifest. `journal/layer-layout.md` has the
//! arithmetic behind them.

use std::sync::Arc;

use foldhash::HashSet;
use types::Lsn;

use crate::Geometry;
use crate::manifest::{Epoch, Manifest, sum_bytes};
use crate::run::{Run, RunId, estimate_summary_bytes};
use crate::tombstones::TombstoneSet;

pub(crate) const SUMMARY_COUNT_MAX: usize = 4;
/// The most branches that a read consults, once the branch has its inherited summary.
pub(crate) const LINEAGE_BRANCHES_MAX: usize = 8;
/// A lineage of this many branches or fewer is not worth an inherited summary.
pub(crate) const LINEAGE_BRANCHES_MIN: usize = 4;
/// Summaries may take one stored byte for this many bytes of history.
const HISTORY_BYTES_PER_SUMMARY_BYTE: u64 = 2;
/// A summary absorbs an older one that is at most this many times its size.
const SUMMARY_SIZE_RATIO: u64 = 3;
/// Expiry must free at least one in this many of the bytes that it reads.
const EXPIRY_BYTES_PER_FREED_BYTE: u64 = 3;
/// A tier whose merge waits for the end of its epoch grows to this many times `merge_fanout` runs.
const DEFERRED_TIER_FACTOR: usize = 2;
/// A long thinning waits while the horizon passes the log of this many seconds, or of
/// `THINNING_DELAY_WINDOWS` retention windows if that is less.
const THINNING_DELAY_SECONDS: u64 = 600;
const THINNING_DELAY_WINDOWS: u64 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Job {
    /// Replaces consecutive history runs with one.
    Merge(Vec<Arc<Run>>),
    /// Writes a summary at `lsn` and seals the current epoch there.
    Summarize {
        /// The summaries that it absorbs and the history runs that start below `lsn`.
        inputs: Vec<Arc<Run>>,
        /// The start of the epoch, and the floor of the new summary.
        epoch_start_lsn: Lsn,
        floor: Lsn,
        lsn: Lsn,
    },
}

impl Job {
    /// Returns whether the job adds an epoch boundary inside one of its inputs.
    pub fn is_splitting_run(&self) -> bool {
        matches!(self, Self::Summarize { inputs, lsn, .. }
            if inputs.iter().any(|run| run.lsns.ceiling > *lsn))
    }

    pub fn get_inputs(&self) -> &[Arc<Run>] {
        match self {
            Self::Merge(inputs) | Self::Summarize { inputs, .. } => inputs,
        }
    }
}

/// What running jobs have claimed.
#[derive(Debug, Default)]
pub(crate) struct Claims {
    runs: HashSet<RunId>,
    /// The first input of each short job.
    short_jobs: HashSet<RunId>,
    is_summarizing: bool,
}

impl Claims {
    pub fn add_job(&mut self, job: &Job, geometry: &Geometry) {
        if is_short_job(job.get_inputs(), geometry) {
            self.short_jobs.insert(job.get_inputs()[0].id);
        }
        self.runs.extend(job.get_inputs().iter().map(|run| run.id));
        self.is_summarizing |= matches!(job, Job::Summarize { .. });
    }

    pub fn remove_job(&mut self, job: &Job) {
        job.get_inputs()
            .iter()
            .for_each(|run| _ = self.runs.remove(&run.id));
        self.short_jobs.remove(&job.get_inputs()[0].id);
        self.is_summarizing &= !matches!(job, Job::Summarize { .. });
    }

    pub fn has_short_job(&self) -> bool {
        !self.short_jobs.is_empty()
    }

    fn contains_run(&self, run: &Run) -> bool {
        self.runs.contains(&run.id)
    }
}

/// Returns a job that has a checkpoint and does not run.
pub(crate) fn plan_resumption(manifest: &Manifest, claims: &Claims) -> Option<Job> {
    let mut jobs = manifest
        .job_checkpoints
        .iter()
        .filter_map(|it| manifest.find_job(&it.key));
    jobs.find(|job| !job.get_inputs().iter().any(|run| claims.contains_run(run)))
}

/// Seals the epoch as soon as its history pays for the summary.
///
/// With `is_cache_short`, the epoch's runs are about to outgrow the disk cache, beyond which commits
/// wait for the object store. A long summary then needs only to free enough of that cache.
pub(crate) fn plan_summary(
    manifest: &Manifest,
    claims: &Claims,
    is_cache_short: bool,
    geometry: &Geometry,
) -> Option<Job> {
    let epoch = &manifest.current;
    let run_count = epoch
        .history
        .iter()
        .take_while(|run| !claims.contains_run(run))
        .count();
    let history = &epoch.history[..run_count];
    if claims.is_summarizing {
        return None;
    }
    let budget = (sum_bytes(history), sum_chain_bytes(history));
    let mut kept_count = find_amortized_summary(manifest, history, budget, geometry);
    if kept_count.is_none() && is_cache_short && !is_short_job(history, geometry) {
        kept_count = find_freeing_summary(epoch, history, 0, &TombstoneSet::default(), geometry);
    }
    let lsn = history.last()?.lsns.ceiling;
    Some(build_summary_job(epoch, kept_count?, history, lsn))
}

/// Returns how many old summaries a summary of `history` keeps, if a history of `stored_bytes` and
/// `chain_bytes` pays for it: for its stored bytes, and for the CPU time of rewriting the summaries
/// that it absorbs, however well those compress.
fn find_amortized_summary(
    manifest: &Manifest,
    history: &[Arc<Run>],
    (stored_bytes, chain_bytes): (u64, u64),
    geometry: &Geometry,
) -> Option<usize> {
    if stored_bytes < geometry.epoch_bytes_min {
        return None;
    }
    let (epoch, no_tombstones) = (&manifest.current, TombstoneSet::default());
    let (kept_count, summary_bytes) =
        choose_summaries(epoch, history, &no_tombstones, geometry).next()?;
    let cost = summary_bytes + manifest.summary_debt_bytes;
    let is_amortized = sum_chain_bytes(&epoch.summaries[kept_count..]) <= chain_bytes;
    (is_amortized && cost <= stored_bytes / HISTORY_BYTES_PER_SUMMARY_BYTE).then_some(kept_count)
}

fn is_short_job(inputs: &[Arc<Run>], geometry: &Geometry) -> bool {
    sum_chain_bytes(inputs) <= geometry.short_job_bytes_max
}

fn sum_chain_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.layout.chain_bytes).sum()
}

/// Returns the debt after a summary of `summary_bytes` has sealed `history_bytes` of history.
/// It is at most one summary, because those for a short disk cache are not meant to be repaid.
pub(crate) fn compute_summary_debt(debt_bytes: u64, summary_bytes: u64, history_bytes: u64) -> u64 {
    let paid_bytes = history_bytes / HISTORY_BYTES_PER_SUMMARY_BYTE;
    (debt_bytes + summary_bytes)
        .saturating_sub(paid_bytes)
        .min(summary_bytes)
}

/// Seals the epoch at the horizon if that frees enough. A branch that writes slowly, or deletes
/// much, needs this, because its history does not pay for a summary within one retention window.
/// `tombstones` are those of the epoch up to the horizon.
pub(crate) fn plan_expiry(
    manifest: &Manifest,
    claims: &Claims,
    tombstones: &TombstoneSet,
    geometry: &Geometry,
) -> Option<Job> {
    let (epoch, horizon) = (&manifest.current, manifest.horizon);
    let history = &epoch.history[..epoch
        .history
        .partition_point(|run| run.lsns.floor < horizon)];
    if claims.is_summarizing
        || history.is_empty()
        || history.iter().any(|run| claims.contains_run(run))
    {
        return None;
    }
    let last = &history[history.len() - 1];
    let unexpired_share = last.lsns.ceiling.bytes_since(horizon) as f64
        / last.lsns.ceiling.bytes_since(last.lsns.floor) as f64;
    let unexpired_bytes = (last.layout.byte_count as f64 * unexpired_share) as u64;
    let kept_count = find_freeing_summary(epoch, history, unexpired_bytes, tombstones, geometry)?;
    Some(build_summary_job(epoch, kept_count, history, horizon))
}

/// Returns the fewest old summaries that a summary of `history` can keep, such that the next epoch
/// is smaller by enough. It also has `remaining_bytes` of that history.
fn find_freeing_summary(
    epoch: &Epoch,
    history: &[Arc<Run>],
    remaining_bytes: u64,
    tombstones: &TombstoneSet,
    geometry: &Geometry,
) -> Option<usize> {
    let count_freed_bytes = |(kept_count, summary_bytes): (usize, u64)| {
        let input_bytes = sum_bytes(epoch.summaries[kept_count..].iter().chain(history));
        let freed_bytes = input_bytes.saturating_sub(summary_bytes + remaining_bytes);
        (freed_bytes * EXPIRY_BYTES_PER_FREED_BYTE >= input_bytes).then_some(kept_count)
    };
    choose_summaries(epoch, history, tombstones, geometry)
        .filter_map(count_freed_bytes)
        .last()
}

/// Yields each number of old summaries that a summary of `history` may leave alone, descending,
/// with the estimated size of the new summary.
fn choose_summaries(
    epoch: &Epoch,
    history: &[Arc<Run>],
    tombstones: &TombstoneSet,
    geometry: &Geometry,
) -> impl Iterator<Item = (usize, u64)> {
    let estimate = move |kept_count: usize| {
        let runs = epoch.summaries[kept_count..].iter().chain(history);
        let runs: Vec<&Run> = runs.map(Arc::as_ref).collect();
        (
            kept_count,
            estimate_summary_bytes(&runs, tombstones, geometry),
        )
    };
    let must_absorb = |&(kept_count, byte_count): &(usize, u64)| {
        let newest_kept = epoch.summaries[..kept_count].last();
        newest_kept.is_some_and(|run| run.layout.byte_count <= byte_count * SUMMARY_SIZE_RATIO)
    };
    let kept_count_max = epoch.summaries.len().min(SUMMARY_COUNT_MAX - 1);
    (0..=kept_count_max)
        .rev()
        .map(estimate)
        .skip_while(must_absorb)
}

pub(crate) fn build_summary_job(
    epoch: &Epoch,
    kept_count: usize,
    history: &[Arc<Run>],
    lsn: Lsn,
) -> Job {
    let absorbed = &epoch.summaries[kept_count..];
    Job::Summarize {
        inputs: [absorbed, history].concat(),
        epoch_start_lsn: epoch.start_lsn,
        floor: absorbed
            .first()
            .map_or(epoch.start_lsn, |run| run.lsns.floor),
        lsn,
    }
}

/// Merges `merge_fanout` consecutive runs of one tier. A tier reaches from the oldest remaining run
/// to the last run that is nearly as large as the largest remaining one, so small runs between
/// large ones do not add tiers.
pub(crate) fn plan_merge(
    manifest: &Manifest,
    claims: &Claims,
    is_cache_short: bool,
    geometry: &Geometry,
) -> Option<Job> {
    let history = &manifest.current.history;
    let get_size = |run: &Arc<Run>| run.layout.chain_bytes.max(geometry.tier_bytes_min);
    let tier_ratio = (geometry.merge_fanout as f64).powf(0.75);
    for mut rest in history.split(|run| claims.contains_run(run)) {
        while let Some(size_max) = rest.iter().map(get_size).max() {
            let is_in_tier = |run| get_size(run) as f64 * tier_ratio >= size_max as f64;
            let tier_length = rest.iter().rposition(is_in_tier)? + 1;
            if tier_length >= geometry.merge_fanout
                && !is_merge_deferred(manifest, &rest[..tier_length], is_cache_short, geometry)
            {
                return Some(Job::Merge(rest[..geometry.merge_fanout].to_vec()));
            }
            rest = &rest[tier_length..];
        }
    }
    if history.len() >= geometry.history_runs_max && !claims.has_short_job() {
        let can_start = |runs: &&[Arc<Run>]| {
            claims.runs.is_empty()
                || is_short_job(runs, geometry) && !runs.iter().any(|run| claims.contains_run(run))
        };
        let candidates = history.windows(geometry.merge_fanout).filter(can_start);
        let smallest = candidates.min_by_key(|runs| sum_bytes(*runs));
        return smallest.map(|runs| Job::Merge(runs.to_vec()));
    }
    let needs_rewrite = |run: &&Arc<Run>| run.needs_rewrite && !claims.contains_run(run);
    history
        .iter()
        .find(needs_rewrite)
        .map(|run| Job::Merge(vec![run.clone()]))
}

/// Returns whether a long merge of the epoch's oldest runs waits for a summary or an expiry. Those
/// need the same runs, so the merge would delay them, and they would then replace its output.
fn is_merge_deferred(
    manifest: &Manifest,
    tier: &[Arc<Run>],
    is_cache_short: bool,
    geometry: &Geometry,
) -> bool {
    let (history, inputs) = (&manifest.current.history, &tier[..geometry.merge_fanout]);
    if inputs[0].id != history[0].id
        || is_short_job(inputs, geometry)
        || tier.len() >= DEFERRED_TIER_FACTOR * inputs.len()
    {
        return false;
    }
    let factor = DEFERRED_TIER_FACTOR as u64;
    let budget = (factor * sum_bytes(inputs), factor * sum_chain_bytes(inputs));
    is_cache_short
        || inputs[0].lsns.floor < manifest.horizon
        || find_amortized_summary(manifest, history, budget, geometry).is_some()
}

/// Returns whether the expired `epoch` keeps its history for now, although it has pins.
///
/// A deleted branch keeps its pin for one more window. If that window is short, a long thinning stops
/// the horizon for much of it, and its output is dropped soon after. A branch with little unexpired
/// log defers nothing, because its horizon may not advance again.
pub(crate) fn is_thinning_deferred(
    manifest: &Manifest,
    epoch: &Epoch,
    log_bytes_per_second: u64,
    geometry: &Geometry,
) -> bool {
    let window_bytes = manifest.durable.lsn.bytes_since(manifest.horizon);
    let delay_bytes =
        (THINNING_DELAY_WINDOWS * window_bytes).min(THINNING_DELAY_SECONDS * log_bytes_per_second);
    !is_short_job(&epoch.history, geometry)
        && window_bytes > geometry.short_job_bytes_max
        && manifest.horizon.bytes_since(epoch.end_lsn) < delay_bytes
}

/// Returns how many of the nearest ancestors an inherited summary should replace, given the stored
/// bytes that each contributes to a read, nearest first. The oldest is never copied.
pub(crate) fn plan_inheritance(ancestor_bytes: &[u64], geometry: &Geometry) -> Option<usize> {
    if ancestor_bytes.len() <= LINEAGE_BRANCHES_MIN {
        return None;
    }
    let required_count = ancestor_bytes
        .len()
        .saturating_sub(LINEAGE_BRANCHES_MAX - 1);
    let (mut count, mut total_bytes) = (0, 0);
    for &byte_count in &ancestor_bytes[..ancestor_bytes.len() - 1] {
        let limit = (total_bytes * SUMMARY_SIZE_RATIO).max(geometry.epoch_bytes_min);
        if count >= required_count && byte_count > limit {
            break;
        }
        count += 1;
        total_bytes += byte_count;
    }
    (count >= 2 || required_count > 0).then_some(count)
}
