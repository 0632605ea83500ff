//! Compares cuts, record boundaries and boot states with a synthetic log, through random takeovers
//! with late flushes, splits, garbage collection, child branches and rebuilds.

use crate::harness::{Storage, SyntheticLog, TENANT, TestShard, load_template};
use bytes::Bytes;
use layers::{Geometry, RunId, StoreOptions};
use object_client::ObjectClient;
use pg_ingest::{BranchReader, Error, Ingester, RebuildIngester, Result, TemplateState};
use pg_wal::CheckPoint;
use rand::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use stock_postgres::StockPostgres;
use types::{BranchId, BranchKey, LogPoint, Lsn, ShardId, Timestamp};

const SEEDS: [u64; 16] = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16];
const STEP_COUNT: usize = 100;
const BRANCH_COUNT_MAX: usize = 7;
const SHARD_COUNT_MAX: u8 = 8;
/// Each ingest chooses one of these as its maximum number of records in a batch.
const INGEST_BATCH_LIMITS: &[usize] = &[4, 20, 200];
/// Single records split one chunk of the record index into hundreds.
const REBUILD_BATCH_LIMITS: &[usize] = &[1, 4, 20, 200];
const FIRST_XID: u32 = 1000;
const FIRST_COMMIT_TIME: Timestamp = Timestamp(1_800_000_000_000_000);

/// The expected state at a record boundary.
#[derive(Clone, Copy)]
struct Boundary {
    point: LogPoint,
    /// True after a commit record and at the start of a branch.
    is_cut: bool,
    next_xid: u32,
}

/// The log of one branch, and the source of every expected value.
struct BranchModel {
    parent_index: Option<usize>,
    log: SyntheticLog,
    wal: Vec<u8>,
    boundaries: Vec<Boundary>,
    /// The index in `boundaries` of the garbage collection horizon.
    horizon_index: usize,
    child_start_lsns: Vec<Lsn>,
}

impl BranchModel {
    fn new(parent_index: Option<usize>, start: LogPoint, next_xid: u32) -> Self {
        Self {
            parent_index,
            log: SyntheticLog::new(start),
            wal: Vec::new(),
            boundaries: vec![Boundary {
                point: start,
                is_cut: true,
                next_xid,
            }],
            horizon_index: 0,
            child_start_lsns: Vec::new(),
        }
    }

    fn get_start(&self) -> LogPoint {
        self.boundaries[0].point
    }

    fn get_horizon(&self) -> LogPoint {
        self.boundaries[self.horizon_index].point
    }

    fn choose_retained_index(&self, random: &mut StdRng) -> usize {
        random.random_range(self.horizon_index..self.boundaries.len())
    }

    /// Appends commits and padding. As in PostgreSQL, commit times are not monotonic.
    fn append_records(&mut self, random: &mut StdRng) {
        for _ in 0..random.random_range(1..=80) {
            let xid = self.boundaries.last().unwrap().next_xid;
            let is_commit = random.random_ratio(2, 3);
            let point = if is_commit {
                let step_micros_max = *[1000, 400_000, 100_000_000].choose(random).unwrap();
                let latest_time = self.log.point.max_commit_time.max(FIRST_COMMIT_TIME);
                let time = Timestamp(latest_time.0 + random.random_range(-500..step_micros_max));
                self.log.append_commit(xid, time)
            } else {
                self.log.append_padding(random.random_range(0..3000))
            };
            self.boundaries.push(Boundary {
                point,
                is_cut: is_commit,
                next_xid: xid + u32::from(is_commit),
            });
        }
        self.wal.extend(self.log.take_wal());
    }

    /// Ingests the rest of the log in batches of random sizes.
    async fn ingest_log(&self, reader: &Arc<BranchReader>, random: &mut StdRng) -> Result<()> {
        let mut ingester = Ingester::open(reader.clone()).await?;
        if random.random() {
            ingester.expire_times(self.get_horizon().max_commit_time);
        }
        for wal in self.split_log(
            ingester.get_lsn()..self.log.point.lsn,
            INGEST_BATCH_LIMITS,
            random,
        ) {
            ingester = ingester.ingest_wal(Bytes::copy_from_slice(wal)).await?;
        }
        Ok(())
    }

    fn split_log(
        &self,
        mut lsns: Range<Lsn>,
        batch_limits: &[usize],
        random: &mut StdRng,
    ) -> Vec<&[u8]> {
        let record_count_max = *batch_limits.choose(random).unwrap();
        let get_offset = |lsn: Lsn| lsn.bytes_since(self.get_start().lsn) as usize;
        let mut batches = Vec::new();
        while !lsns.is_empty() {
            let first_index = self
                .boundaries
                .partition_point(|boundary| boundary.point.lsn <= lsns.start);
            let last_index = first_index + random.random_range(0..record_count_max);
            let last_boundary = self.boundaries[last_index.min(self.boundaries.len() - 1)];
            let batch_end = last_boundary.point.lsn.min(lsns.end);
            batches.push(&self.wal[get_offset(lsns.start)..get_offset(batch_end)]);
            lsns.start = batch_end;
        }
        batches
    }

    async fn check_boundary(&self, reader: &BranchReader, boundary_index: usize) -> Result<()> {
        let expected = self.boundaries[boundary_index];
        let lsn = expected.point.lsn;
        assert_eq!(reader.find_boundary(lsn).await?, expected.point);
        let boot_state = reader.read_boot_state(lsn).await?;
        // Before the first commit, the next transaction ID is the template's.
        if expected.next_xid > FIRST_XID {
            let checkpoint = CheckPoint::decode(&boot_state.checkpoint).unwrap();
            assert_eq!(
                checkpoint.next_full_xid,
                u64::from(expected.next_xid),
                "next transaction ID at LSN {lsn}"
            );
        }
        Ok(())
    }

    /// Checks the cut at the commit time of `boundary_index`, or 1 microsecond before it.
    async fn check_cut(
        &self,
        reader: &BranchReader,
        boundary_index: usize,
        random: &mut StdRng,
    ) -> Result<()> {
        let commit_time = self.boundaries[boundary_index].point.max_commit_time;
        let time = Timestamp(commit_time.0 - random.random_range(0..=1))
            .max(self.get_horizon().max_commit_time);
        let end_index = random.random_range(boundary_index..self.boundaries.len());
        let end_lsn = self.boundaries[end_index].point.lsn;
        let expected = self.boundaries[..=end_index]
            .iter()
            .rfind(|boundary| boundary.is_cut && boundary.point.max_commit_time <= time)
            .unwrap();
        let cut = reader.find_cut(time, end_lsn).await?;
        assert_eq!(cut, expected.point, "cut at {time:?} through LSN {end_lsn}");
        Ok(())
    }
}

/// A page node that owns shard 0 of every branch.
struct Owner {
    storage: Storage,
    /// Indexed like `Scenario::branches`.
    shards: Vec<TestShard>,
    /// True if a previous owner was still running after this one had loaded the manifests.
    may_be_fenced: bool,
}

impl Owner {
    fn new(objects: &ObjectClient, template: &Arc<TemplateState>, seed: u64) -> Self {
        let options = create_store_options(seed);
        Self {
            storage: Storage::open(objects.clone(), template.clone(), options),
            shards: Vec::new(),
            may_be_fenced: false,
        }
    }
}

/// Returns options with which a short log causes merges and, if `seed` is even, sealed epochs.
fn create_store_options(seed: u64) -> StoreOptions {
    StoreOptions {
        // Longer than the test, so that no owner deletes a run that another one reads.
        layer_deletion_grace: Duration::from_secs(3600),
        geometry: Geometry {
            epoch_bytes_min: [4096, 1 << 30][seed as usize % 2],
            ..Geometry::SMALL
        },
        ..StoreOptions::default()
    }
}

/// What the test must have exercised at least once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Ingest,
    Flush,
    Takeover,
    Reassignment,
    Split,
    LateFlush,
    FencedOwner,
    HorizonAdvance,
    ChildBranch,
    Rebuild,
}

struct Scenario<'a> {
    seed: u64,
    /// Chooses the actions and the records, which depend on `seed` alone.
    action_random: StdRng,
    /// Chooses batch sizes, lost objects and samples. Background compaction affects its sequence.
    io_random: StdRng,
    objects: ObjectClient,
    template: Arc<TemplateState>,
    branches: Vec<BranchModel>,
    shard: ShardId,
    assignment_generation: u32,
    owner: Owner,
    event_counts: &'a mut BTreeMap<Event, usize>,
}

impl<'a> Scenario<'a> {
    fn new(
        seed: u64,
        template: Arc<TemplateState>,
        start: LogPoint,
        event_counts: &'a mut BTreeMap<Event, usize>,
    ) -> Self {
        let objects = ObjectClient::in_memory();
        let mut action_random = StdRng::seed_from_u64(seed);
        Self {
            seed,
            io_random: StdRng::from_rng(&mut action_random),
            action_random,
            owner: Owner::new(&objects, &template, seed),
            objects,
            template,
            branches: vec![BranchModel::new(None, start, FIRST_XID)],
            shard: ShardId::UNSHARDED,
            assignment_generation: 1,
            event_counts,
        }
    }

    fn record_event(&mut self, event: Event) {
        *self.event_counts.entry(event).or_default() += 1;
    }

    async fn run_steps(&mut self) -> Result<()> {
        self.open_missing_shards().await?;
        for step in 0..STEP_COUNT {
            let branch_index = self.action_random.random_range(0..self.branches.len());
            println!("seed {}, step {step}, branch {branch_index}", self.seed);
            match self.run_action(branch_index).await {
                Err(Error::Layers(layers::Error::Fenced { .. })) if self.owner.may_be_fenced => {
                    self.restart_fenced_owner().await?;
                }
                result => result?,
            }
            self.check_branch(branch_index).await?;
        }
        Ok(())
    }

    async fn run_action(&mut self, branch_index: usize) -> Result<()> {
        match self.action_random.random_range(0..40) {
            0..4 => self.take_over_shards(branch_index).await,
            4 => self.reassign_shards(branch_index).await,
            5 if self.shard.count < SHARD_COUNT_MAX => self.split_shards(branch_index).await,
            6..8 if self.branches.len() < BRANCH_COUNT_MAX => self.create_child(branch_index).await,
            8..14 => self.collect_garbage(branch_index).await,
            14..22 => self.rebuild_random_runs(branch_index).await,
            22..30 => self.extend_and_flush_log(branch_index).await,
            _ => self.extend_log(branch_index).await,
        }
    }

    /// Opens each branch that the owner has not opened yet, and ingests its log.
    async fn open_missing_shards(&mut self) -> Result<()> {
        let owner = &mut self.owner;
        for (index, model) in self.branches.iter().enumerate().skip(owner.shards.len()) {
            let parent = model.parent_index.map(|index| &owner.shards[index]);
            let (layers, reader) = owner.storage.open_shard(
                BranchId(index as u64),
                self.shard,
                model.get_start(),
                parent,
                self.assignment_generation,
            );
            owner.shards.push((layers, reader.clone()));
            model.ingest_log(&reader, &mut self.io_random).await?;
        }
        Ok(())
    }

    async fn close_shards(&self) {
        for (layers, _) in &self.owner.shards {
            layers.close().await;
        }
    }

    async fn extend_log(&mut self, branch_index: usize) -> Result<()> {
        let model = &mut self.branches[branch_index];
        let (_, reader) = &self.owner.shards[branch_index];
        model.append_records(&mut self.action_random);
        model.ingest_log(reader, &mut self.io_random).await?;
        self.record_event(Event::Ingest);
        Ok(())
    }

    async fn extend_and_flush_log(&mut self, branch_index: usize) -> Result<()> {
        self.extend_log(branch_index).await?;
        let (layers, _) = &self.owner.shards[branch_index];
        layers.flush_memtables().await?;
        layers.wait_for_compaction().await?;
        self.record_event(Event::Flush);
        Ok(())
    }

    /// A new owner ingests `branch_index` past the previous owner's end, and that one then flushes.
    async fn take_over_shards(&mut self, branch_index: usize) -> Result<()> {
        self.branches[branch_index].append_records(&mut self.action_random);
        let new_owner = Owner::new(&self.objects, &self.template, self.seed);
        let previous_owner = std::mem::replace(&mut self.owner, new_owner);
        self.owner.may_be_fenced = true;
        let open_result = self.open_missing_shards().await;
        self.flush_previous_owner(previous_owner).await?;
        open_result?;
        self.record_event(Event::Takeover);
        Ok(())
    }

    async fn flush_previous_owner(&mut self, previous_owner: Owner) -> Result<()> {
        for (layers, _) in &previous_owner.shards {
            let durable_lsn = layers.get_durable_lsn();
            match layers.flush_memtables().await {
                Ok(()) | Err(layers::Error::Fenced { .. }) => layers.close().await,
                Err(error) => return Err(error.into()),
            }
            if layers.get_durable_lsn() > durable_lsn {
                self.record_event(Event::LateFlush);
            }
        }
        Ok(())
    }

    /// With a higher `assignment_generation`, the new owner starts fencing when it opens a shard.
    async fn reassign_shards(&mut self, branch_index: usize) -> Result<()> {
        self.assignment_generation += 1;
        self.take_over_shards(branch_index).await?;
        self.record_event(Event::Reassignment);
        Ok(())
    }

    async fn split_shards(&mut self, branch_index: usize) -> Result<()> {
        self.shard.count *= 2;
        self.assignment_generation += 1;
        self.take_over_shards(branch_index).await?;
        self.record_event(Event::Split);
        Ok(())
    }

    async fn restart_fenced_owner(&mut self) -> Result<()> {
        self.close_shards().await;
        self.owner = Owner::new(&self.objects, &self.template, self.seed);
        self.record_event(Event::FencedOwner);
        self.open_missing_shards().await
    }

    async fn create_child(&mut self, parent_index: usize) -> Result<()> {
        let parent = &mut self.branches[parent_index];
        let start = parent.boundaries[parent.choose_retained_index(&mut self.action_random)];
        parent.child_start_lsns.push(start.point.lsn);
        let child = BranchModel::new(Some(parent_index), start.point, start.next_xid);
        self.branches.push(child);
        self.open_missing_shards().await?;
        self.record_event(Event::ChildBranch);
        Ok(())
    }

    async fn collect_garbage(&mut self, branch_index: usize) -> Result<()> {
        let model = &mut self.branches[branch_index];
        let (layers, _) = &self.owner.shards[branch_index];
        let previous_index = model.horizon_index;
        let index_max = model.choose_retained_index(&mut self.action_random);
        model.horizon_index = model.boundaries[..=index_max]
            .iter()
            .rposition(|boundary| boundary.is_cut)
            .unwrap();
        layers.flush_memtables().await?;
        layers
            .collect_garbage(model.get_horizon().lsn, &model.child_start_lsns)
            .await?;
        if model.horizon_index > previous_index {
            self.record_event(Event::HorizonAdvance);
        }
        Ok(())
    }

    async fn rebuild_random_runs(&mut self, branch_index: usize) -> Result<()> {
        for run in self.choose_damaged_runs(branch_index).await? {
            self.rebuild_run(branch_index, run).await?;
        }
        Ok(())
    }

    /// Returns the runs that `verify` reports while a fifth of the branch's objects are deleted.
    /// Restores the objects, because a run below the horizon cannot be rebuilt.
    async fn choose_damaged_runs(&mut self, branch_index: usize) -> Result<Vec<RunId>> {
        for (layers, _) in &self.owner.shards {
            layers.wait_for_compaction().await?;
        }
        let branch = BranchKey {
            tenant: TENANT,
            branch: BranchId(branch_index as u64),
        };
        let prefix = format!("layers/{branch}");
        let mut deleted_objects = Vec::new();
        for entry in self.objects.list_objects(&prefix).await.unwrap() {
            if self.io_random.random_ratio(1, 5) {
                let object = self.objects.get_object(&entry.key).await.unwrap().unwrap();
                self.objects.delete_object(&entry.key).await.unwrap();
                deleted_objects.push((entry.key, object.bytes));
            }
        }
        let (layers, _) = &self.owner.shards[branch_index];
        let report = layers.verify_runs().await;
        for (key, bytes) in deleted_objects {
            self.objects.put_object(&key, bytes).await.unwrap();
        }
        Ok(report?.damaged_runs)
    }

    async fn rebuild_run(&mut self, branch_index: usize, run: RunId) -> Result<()> {
        let model = &self.branches[branch_index];
        let (layers, reader) = &self.owner.shards[branch_index];
        let rebuild = match layers.begin_rebuild(run).await {
            Err(layers::Error::Invalid(reason))
                if model.horizon_index > 0 && reason.contains("before the retention window") =>
            {
                None
            }
            result => result?,
        };
        let Some(rebuild) = rebuild else {
            return Ok(());
        };
        let end_lsn = rebuild.end_lsn;
        let mut ingester = RebuildIngester::open(reader, rebuild).await?;
        let lsns = ingester.get_lsn()..end_lsn;
        for wal in model.split_log(lsns, REBUILD_BATCH_LIMITS, &mut self.io_random) {
            ingester = ingester.ingest_wal(wal).await?;
        }
        ingester.finish_rebuild().await?;
        self.record_event(Event::Rebuild);
        Ok(())
    }

    /// Samples the retained boundaries, always including some just above the horizon.
    async fn check_branch(&mut self, branch_index: usize) -> Result<()> {
        let (model, random) = (&self.branches[branch_index], &mut self.io_random);
        let (_, reader) = &self.owner.shards[branch_index];
        let last_index = model.boundaries.len() - 1;
        let mut indexes = [0, 1, 4, 9, 16, 25]
            .map(|offset| last_index.min(model.horizon_index + offset))
            .to_vec();
        indexes.extend((0..10).map(|_| model.choose_retained_index(random)));
        for boundary_index in indexes {
            model.check_boundary(reader, boundary_index).await?;
            model.check_cut(reader, boundary_index, random).await?;
        }
        Ok(())
    }
}

#[tokio::test]
async fn cuts_match_the_log_through_takeovers_splits_and_rebuilds() {
    let server = StockPostgres::initialize("");
    let (template, start) = (load_template(&server), server.read_log_end());
    let mut event_counts = BTreeMap::new();
    for seed in SEEDS {
        let mut scenario = Scenario::new(seed, template.clone(), start, &mut event_counts);
        if let Err(error) = Box::pin(scenario.run_steps()).await {
            panic!("seed {seed}: {error}");
        }
        scenario.close_shards().await;
    }
    println!("event counts: {event_counts:?}");
    for event in [
        Event::Ingest,
        Event::Flush,
        Event::Takeover,
        Event::Reassignment,
        Event::Split,
        Event::LateFlush,
        Event::FencedOwner,
        Event::HorizonAdvance,
        Event::ChildBranch,
        Event::Rebuild,
    ] {
        assert!(event_counts.contains_key(&event), "no {event:?} occurred");
    }
}
