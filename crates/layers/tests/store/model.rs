//! Random operations on a tree of branches, compared with the oracle. The seed fixes the
//! operations and not the thread schedule. `BUNTING_LAYERS_SEEDS=FIRST..END` selects other seeds.

use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use layers::{Branch, Error, VersionKind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::{Key, Lsn, ShardId};

use crate::faulty_store::Faults;
use crate::harness::*;

const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// An inherited summary ends one LSN above an ancestor's branch point.
const ADJACENT_BRANCH_POINTS_SEED: u64 = 93304;
/// Some schedules read through a fenced parent, or from a shared run that a sibling has released.
const OUTDATED_MANIFEST_SEEDS: [u64; 3] = [27, 129, 4098];
const STEP_COUNT: usize = 250;
const BRANCH_COUNT_MAX: usize = 12;

struct ModelBranch {
    log: Log,
    start_lsn: Lsn,
    parent_index: Option<usize>,
    /// The highest horizon passed to cleanup.
    horizon: Lsn,
    /// Retained LSNs that no child uses.
    extra_pins: Vec<Lsn>,
}

/// A node and its handles, by branch and then shard.
struct Owner {
    node: Node,
    handles: Vec<Vec<Branch>>,
}

struct Model {
    random: StdRng,
    bucket: Bucket,
    key_count: u128,
    shard_count: u8,
    faults: Faults,
    branches: Vec<ModelBranch>,
    owner: Owner,
    /// Previous owners that still run, and are sent appends and cleanups.
    zombies: Vec<Owner>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let (mut random, bucket) = (StdRng::seed_from_u64(seed), Bucket::default());
        let fault_rate = [0.0, 0.002][random.random_range(0..2)];
        let mut model = Self {
            key_count: [6, 40, 300][random.random_range(0..3)],
            shard_count: 1,
            faults: Faults {
                error_rate: fault_rate,
                lost_response_rate: fault_rate * 5.0,
                ..Faults::default()
            },
            branches: Vec::new(),
            owner: Owner {
                node: bucket.start_node(1, create_small_options()),
                handles: Vec::new(),
            },
            zombies: Vec::new(),
            random,
            bucket,
        };
        model.add_branch(Log::default(), None);
        model
    }

    fn add_branch(&mut self, log: Log, parent_index: Option<usize>) {
        let (start_lsn, extra_pins) = (log.get_end_lsn(), Vec::new());
        self.branches.push(ModelBranch {
            log,
            start_lsn,
            parent_index,
            horizon: start_lsn,
            extra_pins,
        });
        self.open_branch(self.branches.len() - 1);
    }

    fn open_branch(&mut self, index: usize) {
        let handles = (0..self.shard_count).map(|shard_index| self.open_shard(index, shard_index));
        self.owner.handles.push(handles.collect());
    }

    fn open_shard(&self, index: usize, shard_index: u8) -> Branch {
        let branch = &self.branches[index];
        let parent = branch
            .parent_index
            .map(|it| self.owner.handles[it][usize::from(shard_index)].clone());
        let shard = ShardId {
            index: shard_index,
            count: self.shard_count,
        };
        self.owner
            .node
            .open_shard(index as u64, shard, branch.start_lsn, parent)
    }

    async fn ingest_into_zombies(&self, index: usize) {
        let log = &self.branches[index].log;
        for zombie in &self.zombies {
            for handle in zombie.handles.get(index).into_iter().flatten() {
                let result = log.ingest_records(handle, 7).await;
                assert!(
                    matches!(result, Ok(()) | Err(Error::Fenced { .. })),
                    "{result:?}"
                );
            }
        }
    }

    async fn ingest_branch(&mut self, index: usize, flushes: bool) {
        self.ingest_into_zombies(index).await;
        for shard_index in 0..self.shard_count {
            let record_count = self.random.random_range(1..30);
            self.ingest_shard(index, shard_index, record_count, flushes)
                .await;
        }
    }

    fn choose_key(&mut self) -> u128 {
        (self.random.random::<f64>().powi(3) * self.key_count as f64) as u128
    }

    fn generate_record(&mut self, previous_lsn: Lsn) -> Record {
        let mut record = Record {
            lsn: previous_lsn + self.random.random_range(1..4),
            ..Record::default()
        };
        if self.random.random_bool(0.01) {
            let first = self.choose_key();
            record.deletion = Some(Key(first)..=Key(first + self.choose_key()));
        }
        for _ in 0..self.random.random_range(0..4) {
            let kind = match self.random.random_range(0..60) {
                0 => VersionKind::Image,
                1 => VersionKind::Initializer,
                _ => VersionKind::Delta,
            };
            let value = (0..self.random.random_range(0..40))
                .map(|_| self.random.random())
                .collect();
            record.versions.push((Key(self.choose_key()), kind, value));
        }
        record
    }

    fn choose_retained_lsn(&mut self, index: usize) -> Lsn {
        let branch = &self.branches[index];
        let (horizon, end_lsn) = (branch.horizon, branch.log.get_end_lsn());
        match self.random.random_range(0..5) {
            0 => horizon,
            1 => end_lsn,
            _ => Lsn(self.random.random_range(horizon.0..=end_lsn.0)),
        }
    }

    fn list_pins(&self, index: usize) -> Vec<Lsn> {
        let children = self
            .branches
            .iter()
            .filter(|it| it.parent_index == Some(index));
        let branch_points = children.map(|child| child.start_lsn);
        branch_points
            .chain(self.branches[index].extra_pins.iter().copied())
            .collect()
    }

    /// Returns the LSN from which cleanup keeps the whole history of the lineage.
    fn find_retained_start(&self, index: usize) -> Lsn {
        let branch = &self.branches[index];
        let parent = branch
            .parent_index
            .filter(|_| branch.horizon == branch.start_lsn);
        parent
            .map_or(Lsn::MAX, |index| self.find_retained_start(index))
            .min(branch.horizon)
    }

    async fn check_read(&self, index: usize, keys: Range<u128>, lsn: Lsn) {
        for shard_index in 0..self.shard_count {
            let shard = ShardId {
                index: shard_index,
                count: self.shard_count,
            };
            let result = self.check_shard_read(index, shard, keys.clone(), lsn);
            result.await.unwrap();
        }
    }

    async fn check_shard_read(
        &self,
        index: usize,
        shard: ShardId,
        keys: Range<u128>,
        lsn: Lsn,
    ) -> Result<(), Error> {
        let handle = &self.owner.handles[index][usize::from(shard.index)];
        let keys = keys.filter(|&key| is_in_shard(Key(key), shard));
        let log = &self.branches[index].log;
        let all_keys = Vec::from_iter(keys.clone().map(Key));
        log.check_values(&all_keys, lsn, handle.read_values(&all_keys, lsn).await?);
        // Scattered keys take another path, which stores and uses materialized values.
        self.owner.node.store.update_coverage();
        let sparse_keys = Vec::from_iter(keys.clone().filter(|key| key % 3 == 0).map(Key));
        log.check_values(
            &sparse_keys,
            lsn,
            handle.read_values(&sparse_keys, lsn).await?,
        );
        log.check_local_read(handle, keys.clone(), lsn);
        let after = Lsn(lsn.0 - (lsn.0 - START_LSN.0) / (1 + lsn.0 % 16));
        let changed = handle.list_changed_keys(Key(0)..=Key(1000), after, lsn);
        let changed = changed.await?;
        let retained_start = self.find_retained_start(index);
        if retained_start < lsn {
            check_past_values(
                log,
                handle,
                keys.clone().step_by(7),
                after.max(retained_start),
                lsn,
            )
            .await?;
        }
        let scattered = Vec::from_iter(keys.clone().step_by(3).map(Key));
        let flags = handle.find_unchanged_keys(&scattered, after, lsn).await;
        for (&key, is_unchanged) in scattered.iter().zip(flags?) {
            let is_equal = log.get_value(key, after) == log.get_value(key, lsn);
            assert!(!is_unchanged || is_equal, "{key:?} from {after} to {lsn}");
        }
        for key in keys.map(Key) {
            let is_listed = changed.iter().any(|keys| keys.contains(&key));
            let is_equal = log.get_value(key, after) == log.get_value(key, lsn);
            assert!(is_listed || is_equal, "{key:?} from {after} to {lsn}");
        }
        Ok(())
    }

    /// Reads the busiest keys as a compute does, at or just below the end of the log, so that they
    /// enter the table and then get later changes.
    fn check_tables(&self, index: usize) {
        let ModelBranch { log, horizon, .. } = &self.branches[index];
        for (shard_index, handle) in (0..).zip(&self.owner.handles[index]) {
            let keys = (shard_index..self.key_count.min(24)).step_by(self.shard_count.into());
            for distance in [20, 20, 0] {
                let lsn = Lsn(log.get_end_lsn().0 - distance).max(*horizon);
                log.check_local_read(handle, keys.clone(), lsn);
                self.owner.node.store.update_coverage();
            }
        }
    }

    /// Cleanup may lag, so a read below the horizon is either refused or right.
    async fn check_expired_read(&mut self, index: usize) {
        let branch = &self.branches[index];
        let lsn = Lsn(self.random.random_range(START_LSN.0..=branch.horizon.0));
        match self.owner.handles[index][0]
            .read_values(&[Key(0)], lsn)
            .await
        {
            Ok(values) => assert_eq!(values[0], branch.log.get_value(Key(0), lsn), "at {lsn}"),
            Err(error) => assert!(matches!(error, Error::BelowHorizon { .. }), "{error}"),
        }
    }

    async fn collect_garbage(&mut self, index: usize) {
        let old_horizon = self.branches[index].horizon;
        let horizon = Lsn(self.choose_retained_lsn(index).0.midpoint(old_horizon.0));
        let new_pins = [
            self.choose_retained_lsn(index),
            self.choose_retained_lsn(index),
        ];
        let branch = &mut self.branches[index];
        branch.horizon = horizon;
        branch.extra_pins.retain(|_| self.random.random_bool(0.7));
        branch
            .extra_pins
            .extend(&new_pins[..self.random.random_range(0..3)]);
        let zombie_handles = self
            .zombies
            .iter()
            .filter_map(|zombie| zombie.handles.get(index));
        for handle in zombie_handles.chain([&self.owner.handles[index]]).flatten() {
            let (handle, pins) = (handle.clone(), self.list_pins(index));
            tokio::spawn(async move { handle.collect_garbage(horizon, &pins).await });
        }
    }

    async fn replace_owner(&mut self, is_crash: bool) {
        if is_crash {
            for handle in self.owner.handles.iter().flatten() {
                handle.close().await;
            }
        }
        let generation = self.owner.node.assignment_generation + u32::from(!is_crash);
        let mut options = create_small_options();
        if generation.is_multiple_of(2) {
            options.compaction_checkpoint_interval = std::time::Duration::ZERO;
        }
        let node = self.bucket.start_node(generation, options);
        *node.connection.faults.lock() = self.faults.clone();
        let previous = std::mem::replace(
            &mut self.owner,
            Owner {
                node,
                handles: Vec::new(),
            },
        );
        self.zombies.extend((!is_crash).then_some(previous));
        for index in 0..self.branches.len() {
            self.open_branch(index);
            // A read may fail while a previous owner deletes layers, so a flush fences those owners.
            self.ingest_branch(index, !self.zombies.is_empty()).await;
        }
    }

    /// The owner's handle may be closed only if a previous owner has published a later flush.
    async fn ingest_shard(
        &mut self,
        index: usize,
        shard_index: u8,
        record_count: usize,
        flushes: bool,
    ) {
        let log = &self.branches[index].log;
        let mut is_reopened = false;
        loop {
            let handle = self.owner.handles[index][usize::from(shard_index)].clone();
            let ingest_and_flush = async {
                log.ingest_records(&handle, record_count).await?;
                if flushes {
                    handle.flush_memtables().await?;
                    assert_eq!(handle.get_durable_lsn(), log.get_end_lsn());
                }
                Ok::<_, Error>(())
            };
            let Err(error) = ingest_and_flush.await else {
                break;
            };
            assert!(matches!(error, Error::Fenced { .. }), "{error}");
            let reopened = self.open_shard(index, shard_index);
            assert!(reopened.get_checkpoint().await.unwrap().lsn > handle.get_durable_lsn());
            self.owner.handles[index][usize::from(shard_index)] = reopened;
            is_reopened = true;
        }
        // A page node closes the children of a fenced handle too, because they read through it.
        for child_index in index + 1..self.owner.handles.len() {
            if is_reopened && self.branches[child_index].parent_index == Some(index) {
                self.owner.handles[child_index][usize::from(shard_index)]
                    .close()
                    .await;
                self.owner.handles[child_index][usize::from(shard_index)] =
                    self.open_shard(child_index, shard_index);
                Box::pin(self.ingest_shard(child_index, shard_index, record_count, true)).await;
            }
        }
    }

    async fn run_step(&mut self) {
        let newest_index = self.branches.len() - 1;
        let index = self
            .random
            .random_range(0..=newest_index * 2)
            .min(newest_index);
        match self.random.random_range(0..100) {
            0..40 => {
                for _ in 0..self.random.random_range(1..120) {
                    let record = self.generate_record(self.branches[index].log.get_end_lsn());
                    self.branches[index].log.push_record(record);
                }
                self.ingest_branch(index, false).await;
                self.check_tables(index);
            }
            40..70 => {
                let (first, lsn) = (self.choose_key(), self.choose_retained_lsn(index));
                let keys = first..first + 1 + self.choose_key();
                self.check_read(index, keys, lsn).await;
            }
            70..75 => self.check_expired_read(index).await,
            75..82 => self.ingest_shard(index, 0, 1, true).await,
            82..92 => self.collect_garbage(index).await,
            92..96 if self.branches.len() < BRANCH_COUNT_MAX => {
                let lsn = self.choose_retained_lsn(index);
                let branch = &self.branches[index];
                let lsn = branch.log.round_down(lsn);
                if lsn >= branch.horizon {
                    self.add_branch(branch.log.create_prefix(lsn), Some(index));
                }
            }
            96 | 97 => self.replace_owner(true).await,
            98 => self.replace_owner(false).await,
            99 if self.shard_count < 4 && self.random.random_bool(0.3) => {
                self.shard_count *= 2;
                self.replace_owner(false).await;
            }
            _ => {}
        }
    }

    /// Checks every pin and many retained LSNs with empty caches.
    async fn check_final_state(&mut self) {
        self.replace_owner(true).await;
        for index in 0..self.branches.len() {
            let mut lsns = self.list_pins(index);
            lsns.extend((0..10).map(|_| self.choose_retained_lsn(index)));
            for lsn in lsns {
                self.check_read(index, 0..self.key_count, lsn).await;
            }
            for handle in &self.owner.handles[index] {
                flush_and_compact(handle).await;
                assert_eq!(handle.verify_runs().await.unwrap().problems, [""; 0]);
            }
        }
    }
}

/// Each visited value must be the oracle's, and each change other than a deletion must be visited.
async fn check_past_values(
    log: &Log,
    handle: &Branch,
    keys: impl Iterator<Item = u128>,
    after: Lsn,
    lsn: Lsn,
) -> Result<(), Error> {
    let ranges = Vec::from_iter(keys.take(2).map(|key| Key(key)..=Key(key)));
    let mut values = std::collections::BTreeMap::new();
    let mut visit = |key: Key, lsn: Lsn, value: &[u8]| {
        assert!(
            values
                .range((key, lsn + 1)..(key, Lsn::MAX))
                .next()
                .is_none(),
            "out of order"
        );
        values.insert((key, lsn), value.to_vec());
    };
    handle
        .visit_past_values(&ranges, after, lsn, &mut visit)
        .await?;
    for key in ranges.iter().map(|range| *range.start()) {
        let mut previous = log.get_value(key, after);
        for lsn in (after.0 + 1..=lsn.0).map(Lsn) {
            let expected = log.get_value(key, lsn);
            let unchanged = previous.as_deref().filter(|_| expected.is_some());
            let actual = values.get(&(key, lsn)).map(Vec::as_slice).or(unchanged);
            assert_eq!(actual, expected.as_deref(), "{key:?} at {lsn}");
            previous = expected;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reads_match_the_oracle_through_crashes_takeovers_splits_and_store_faults() {
    let seeds = std::env::var("BUNTING_LAYERS_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds
        .split_once("..")
        .expect("BUNTING_LAYERS_SEEDS must be FIRST..END");
    let run_seed = async |seed: u64| {
        let run = tokio::spawn(async move {
            let mut model = Model::new(seed);
            for step in 0..STEP_COUNT {
                let result = tokio::time::timeout(STEP_TIMEOUT, model.run_step()).await;
                result.unwrap_or_else(|_| panic!("step {step} timed out"));
            }
            model.check_final_state().await;
        });
        run.await.unwrap_or_else(|_| panic!("seed {seed} failed"));
    };
    let seeds = (first.parse().unwrap()..end.parse().unwrap()).chain([ADJACENT_BRANCH_POINTS_SEED]);
    let seeds = seeds.chain(OUTDATED_MANIFEST_SEEDS);
    stream::iter(seeds).for_each_concurrent(12, run_seed).await;
}
