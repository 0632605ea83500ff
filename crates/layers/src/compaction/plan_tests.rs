//! Runs the planner over seven days of log at 40 MB/s. Only descriptors exist: the size of each
//! output is computed from a model of uniform updates to a set of pages that compress 2:1.

use std::sync::Arc;

use types::{Key, Lsn, ShardId};

use super::plan::{self, Claims, Job, SUMMARY_COUNT_MAX};
use crate::chain::LsnRange;
use crate::manifest::{Epoch, Manifest, Segment, sum_bytes};
use crate::run::{Generation, KeySample, Run, RunId, RunLayout};
use crate::{Checkpoint, Geometry, VersionKind};

const WEEK_LOG_BYTES: u64 = 7 * 86_400 * 40_000_000;
const FLUSH_LOG_BYTES: u64 = 48 << 20;
const IMAGE_BYTES: u64 = 4096;
const SAMPLED_KEY_COUNT: u64 = 2;

/// Each of `page_count` pages gets an equal share of the stored bytes. `None` models inserts.
pub(super) fn create_run(lsns: LsnRange, page_count: Option<u64>, is_summary: bool) -> Arc<Run> {
    let history_bytes = lsns.ceiling.bytes_since(lsns.floor) / 2;
    let summary_bytes = page_count.map_or(history_bytes, |count| {
        history_bytes.min(count * IMAGE_BYTES)
    });
    let mut sample = KeySample::default();
    for index in 0..SAMPLED_KEY_COUNT {
        let (key, byte_count) = match page_count {
            Some(count) => (Key(index.into()), summary_bytes / count),
            None => (Key((lsns.floor.0 + index).into()), IMAGE_BYTES),
        };
        sample.add_version(
            key,
            VersionKind::Delta,
            byte_count as u32,
            &Geometry::default(),
        );
    }
    sample.set_total_bytes(summary_bytes);
    let byte_count = if is_summary {
        summary_bytes
    } else {
        history_bytes
    };
    Arc::new(Run {
        id: RunId {
            shard: ShardId::UNSHARDED,
            generation: Generation::default(),
            nonce: rand::random(),
        },
        lsns,
        layout: RunLayout {
            byte_count,
            chain_bytes: 2 * byte_count,
            object_bytes: 16 << 20,
            root: None,
            inner_level_count: 0,
            tombstones: None,
            digest: u64::MAX,
        },
        rebuild_checkpoint: None,
        needs_rewrite: false,
        sample,
    })
}

/// Applies the next job, and returns the bytes that it wrote and the bytes that it added.
fn run_next_job(manifest: &mut Manifest, page_count: Option<u64>) -> Option<(u64, u64)> {
    let (claims, geometry) = (Claims::default(), Geometry::default());
    let job = plan::plan_summary(manifest, &claims, false, &geometry)
        .or_else(|| plan::plan_merge(manifest, &claims, false, &geometry))?;
    let inputs = job.get_inputs();
    let lsns = LsnRange::new(inputs[0].lsns.floor, inputs[inputs.len() - 1].lsns.ceiling);
    let output = create_run(lsns, page_count, matches!(job, Job::Summarize { .. }));
    let byte_count = output.layout.byte_count;
    if let Job::Merge(inputs) = job {
        assert!(manifest.replace_history(&inputs, output));
        return Some((byte_count, 0));
    }
    let history_bytes = sum_bytes(&manifest.current.history);
    manifest.summary_debt_bytes =
        plan::compute_summary_debt(manifest.summary_debt_bytes, byte_count, history_bytes);
    let id = output.id;
    manifest.seal_epoch(output);
    if manifest.sealed.iter().flat_map(Epoch::iter_runs).count() >= geometry.segment_run_count {
        let epochs = std::mem::take(&mut manifest.sealed);
        manifest
            .segments
            .push(Segment { id, epochs }.get_reference());
    }
    Some((byte_count, byte_count))
}

fn check_week(page_count: Option<u64>) {
    let mut manifest = Manifest::new(Checkpoint {
        lsn: Lsn::ZERO,
        state: None,
    });
    let (mut written_bytes, mut stored_bytes) = (WEEK_LOG_BYTES / 2, WEEK_LOG_BYTES / 2);
    let mut depth_max = 0;
    while manifest.durable.lsn.0 < WEEK_LOG_BYTES {
        let lsns = LsnRange::new(manifest.durable.lsn, manifest.durable.lsn + FLUSH_LOG_BYTES);
        let end = Checkpoint {
            lsn: lsns.ceiling,
            state: Some(vec![0; 128].into()),
        };
        manifest.add_flushed(Some(&create_run(lsns, page_count, false)), &end);
        depth_max = depth_max.max(manifest.current.iter_runs().count());
        while let Some((written, added)) = run_next_job(&mut manifest, page_count) {
            written_bytes += written;
            stored_bytes += added;
        }
        assert!(manifest.current.summaries.len() <= SUMMARY_COUNT_MAX);
    }
    // The archive adds half a byte per byte of log.
    let to_ratio = |byte_count: u64| byte_count as f64 / WEEK_LOG_BYTES as f64 + 0.5;
    let (amplification, space) = (to_ratio(written_bytes), to_ratio(stored_bytes));
    let root_bytes = manifest.encode().len();
    let figures = format!(
        "{page_count:?} pages: written {amplification:.2}, stored {space:.2}, depth {depth_max}, root {root_bytes} bytes"
    );
    println!("{figures}");
    assert!(
        amplification <= 5.0 && space <= 1.5 && depth_max <= 40 && root_bytes <= 200_000,
        "{figures}"
    );
}

#[test]
fn week_of_updates_to_100_megabytes_stays_within_bounds() {
    check_week(Some(12_800));
}

#[test]
fn week_of_updates_to_10_gigabytes_stays_within_bounds() {
    check_week(Some(1_280_000));
}

#[test]
fn week_of_updates_to_2_terabytes_stays_within_bounds() {
    check_week(Some(256_000_000));
}

#[test]
fn week_of_inserts_stays_within_bounds() {
    check_week(None);
}

#[test]
fn flushes_do_not_cause_a_rewrite_of_a_large_compressible_run() {
    let create_flush = |index| {
        let floor = Lsn(index * FLUSH_LOG_BYTES);
        create_run(
            LsnRange::new(floor, floor + FLUSH_LOG_BYTES),
            Some(4096),
            false,
        )
    };
    let mut large_run = Arc::unwrap_or_clone(create_flush(0));
    large_run.layout.chain_bytes *= 10;
    let (claims, geometry) = (Claims::default(), Geometry::default());
    let mut manifest = Manifest::new(Checkpoint {
        lsn: Lsn::ZERO,
        state: None,
    });
    manifest.current.history = (1..6).map(create_flush).collect();
    for (oldest_run, is_rewritten) in [(create_flush(0), true), (Arc::new(large_run), false)] {
        let (mut with_history, mut with_summary) = (manifest.clone(), manifest.clone());
        with_history.current.history.insert(0, oldest_run.clone());
        with_summary.current.summaries.push(oldest_run);
        let merge = plan::plan_merge(&with_history, &claims, false, &geometry);
        let summary = plan::plan_summary(&with_summary, &claims, false, &geometry);
        assert_eq!([merge.is_some(), summary.is_some()], [is_rewritten; 2]);
    }
}

#[test]
fn long_merge_of_the_oldest_runs_waits_for_the_end_of_the_epoch_until_the_tier_has_doubled() {
    const RUN_LOG_BYTES: u64 = 2 << 30;
    let (claims, geometry) = (Claims::default(), Geometry::default());
    // The merge reads 6 GiB. A summary has 7 GiB of inserts, or 4 GB for a million pages.
    for (run_count, page_count, horizon, is_cache_short, is_merged) in [
        (7, None, 0, false, true),
        (7, Some(1_000_000), 0, false, false),
        (7, None, 0, true, false),
        (11, None, 1, false, false),
        (12, None, 1, true, true),
    ] {
        let (lsn, state) = (Lsn::ZERO, None);
        let mut manifest = Manifest::new(Checkpoint { lsn, state });
        manifest.horizon = Lsn(horizon);
        for floor in (0..run_count).map(|index| Lsn(index * RUN_LOG_BYTES)) {
            let lsns = LsnRange::new(floor, floor + RUN_LOG_BYTES);
            manifest
                .current
                .history
                .push(create_run(lsns, page_count, false));
        }
        let merge = plan::plan_merge(&manifest, &claims, is_cache_short, &geometry);
        assert_eq!(
            merge.is_some(),
            is_merged,
            "{run_count} runs, {page_count:?} pages, horizon {horizon}"
        );
    }
}
