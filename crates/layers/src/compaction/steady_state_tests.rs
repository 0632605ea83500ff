//! Runs the planner and cleanup of one busy branch in steps of a simulated second, in which jobs take
//! time and share the object store's bandwidth. Only descriptors exist. The parameters are those of
//! `bench dense` at 15,000 commits a second (journal/steady-state.md).

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use types::Lsn;

use super::plan::{self, Claims, Job};
use super::plan_tests::create_run;
use crate::chain::LsnRange;
use crate::coverage::is_share_short;
use crate::manifest::{Epoch, Manifest, sum_bytes};
use crate::run::Run;
use crate::tombstones::TombstoneSet;
use crate::{Checkpoint, Geometry, HorizonStep};

const GB: u64 = 1_000_000_000;
const LOG_BYTES_PER_SECOND: u64 = 40_000_000;
/// One job writes this fast. Its output and every verification share the bandwidth for reads.
const WRITE_BYTES_PER_SECOND: u64 = 100_000_000;
const READ_BYTES_PER_SECOND: u64 = 200_000_000;
const CLEANUP_INTERVAL_SECONDS: u64 = 10;
/// Each restore creates a branch and deletes it at once, so its pin stays for one window.
const RESTORE_INTERVAL_SECONDS: u64 = 9;

#[derive(Clone, Copy)]
struct Tenant {
    summary_bytes: u64,
    window_seconds: u64,
    cache_share_bytes: u64,
}

/// The greatest values of any second, and the bytes written for every 100 that were flushed.
#[derive(Debug, Default)]
struct Figures {
    run_count: u64,
    current_bytes: u64,
    stored_bytes: u64,
    horizon_lag_seconds: u64,
    written_percent: u64,
}

enum Work {
    Compaction(Job),
    Verification { horizon: Lsn },
    Expiry(Job),
    Thinning { epoch_start_lsn: Lsn },
}

struct Task {
    work: Work,
    /// The runs that it names are not deleted while the task runs.
    manifest: Arc<Manifest>,
    output: Option<Arc<Run>>,
    unwritten_bytes: u64,
    unread_bytes: u64,
}

struct Model {
    tenant: Tenant,
    geometry: Geometry,
    second: u64,
    manifest: Manifest,
    claims: Claims,
    tasks: Vec<Task>,
    /// `None` while a cleanup runs.
    next_cleanup_second: Option<u64>,
    /// Each pin, and the LSN at which its branch was deleted.
    pins: Vec<(Lsn, Lsn)>,
    /// The size of replaced runs, and the manifests of the tasks that keep them.
    garbage: Vec<(u64, Vec<Weak<Manifest>>)>,
    written_bytes: u64,
}

fn get_lsn(second: u64) -> Lsn {
    Lsn(second * LOG_BYTES_PER_SECOND)
}

impl Model {
    fn create_run(&self, lsns: LsnRange, is_summary: bool) -> Arc<Run> {
        create_run(lsns, Some(self.tenant.summary_bytes / 4096), is_summary)
    }

    fn start_task(&mut self, work: Work, output: Option<Arc<Run>>, verified_bytes: u64) {
        let output_bytes = sum_bytes(&output);
        self.written_bytes += output_bytes;
        self.tasks.push(Task {
            work,
            manifest: Arc::new(self.manifest.clone()),
            output,
            unwritten_bytes: output_bytes,
            unread_bytes: output_bytes + verified_bytes,
        });
    }

    fn start_job(&mut self, job: Job, create_work: fn(Job) -> Work) {
        self.claims.add_job(&job, &self.geometry);
        let output = match job {
            Job::Summarize { floor, lsn, .. } => self.create_run(LsnRange::new(floor, lsn), true),
            Job::Merge(ref runs) => {
                let lsns = LsnRange::new(runs[0].lsns.floor, runs[runs.len() - 1].lsns.ceiling);
                self.create_run(lsns, false)
            }
        };
        self.start_task(create_work(job), Some(output), 0);
    }

    fn start_compaction(&mut self) {
        let current_bytes = sum_bytes(self.manifest.current.iter_runs());
        let is_short = is_share_short(current_bytes, self.tenant.cache_share_bytes);
        while let (manifest, claims, geometry) = (&self.manifest, &self.claims, &self.geometry)
            && let Some(job) = plan::plan_summary(manifest, claims, is_short, geometry)
                .or_else(|| plan::plan_merge(manifest, claims, is_short, geometry))
        {
            self.start_job(job, Work::Compaction);
        }
    }

    fn list_pins(&self) -> Vec<Lsn> {
        let mut pins = Vec::from_iter(self.pins.iter().map(|(pin, _)| *pin));
        pins.sort_unstable();
        pins
    }

    fn start_cleanup(&mut self) {
        let horizon = get_lsn(self.second.saturating_sub(self.tenant.window_seconds));
        let step = HorizonStep::new(self.manifest.horizon, horizon, &self.list_pins());
        let mut byte_count = 0;
        for epoch in self.manifest.sealed.iter().chain([&self.manifest.current]) {
            byte_count += sum_bytes(epoch.iter_runs().filter(|run| {
                let lsns = (run.lsns.floor, run.lsns.ceiling);
                step.requires_run(epoch.start_lsn..epoch.end_lsn, lsns, run.layout.byte_count)
            }));
        }
        self.start_task(Work::Verification { horizon }, None, byte_count);
    }

    /// Drops the expired epochs without a pin, and starts the next thinning or ends the cleanup.
    fn expire_sealed_epochs(&mut self) {
        let manifest = self.manifest.clone();
        let is_expired = |epoch: &Epoch| epoch.end_lsn <= manifest.horizon;
        let is_unused = |epoch: &Epoch| is_expired(epoch) && manifest.find_pins(epoch).is_empty();
        self.manifest.sealed.retain(|epoch| !is_unused(epoch));
        let needs_thinning = |epoch: &&Epoch| {
            let pin_count = manifest.find_pins(epoch).len();
            is_expired(epoch)
                && (epoch.thinned_to.as_ref()).is_none_or(|pins| pins.len() >= 2 * pin_count)
                && !plan::is_thinning_deferred(
                    &manifest,
                    epoch,
                    LOG_BYTES_PER_SECOND,
                    &self.geometry,
                )
        };
        let Some(epoch) = self.manifest.sealed.iter().find(needs_thinning) else {
            self.next_cleanup_second = Some(self.second + CLEANUP_INTERVAL_SECONDS);
            return;
        };
        // Few pages change twice between two pins, so all history up to the last one stays.
        let (epoch_start_lsn, pins) = (epoch.start_lsn, manifest.find_pins(epoch));
        let output = self.create_run(LsnRange::new(epoch_start_lsn, pins[pins.len() - 1]), false);
        self.start_task(Work::Thinning { epoch_start_lsn }, Some(output), 0);
    }

    fn publish_job(&mut self, job: &Job, output: Arc<Run>) {
        self.claims.remove_job(job);
        match job {
            Job::Merge(inputs) => assert!(self.manifest.replace_history(inputs, output)),
            Job::Summarize { .. } => self.manifest.seal_epoch(output),
        }
    }

    fn finish_task(&mut self, Task { work, output, .. }: Task) {
        let previous = self.manifest.clone();
        match work {
            Work::Compaction(job) => self.publish_job(&job, output.unwrap()),
            Work::Verification { horizon } => {
                self.pins.retain(|(_, deleted_at)| *deleted_at > horizon);
                self.manifest.restrict_reads(horizon, &self.list_pins());
                let tombstones = TombstoneSet::default();
                match plan::plan_expiry(&self.manifest, &self.claims, &tombstones, &self.geometry) {
                    Some(job) => self.start_job(job, Work::Expiry),
                    None => self.expire_sealed_epochs(),
                }
            }
            Work::Expiry(job) => {
                self.publish_job(&job, output.unwrap());
                self.expire_sealed_epochs();
            }
            Work::Thinning { epoch_start_lsn } => {
                let mut epochs = self.manifest.sealed.iter_mut();
                let epoch = epochs.find(|it| it.start_lsn == epoch_start_lsn).unwrap();
                epoch.thinned_to = Some(previous.find_pins(epoch).to_vec());
                epoch.history = vec![output.unwrap()];
                self.expire_sealed_epochs();
            }
        }
        let mut retired = list_runs(&previous);
        retired.retain(|run| self.manifest.iter_runs().all(|live| live.id != run.id));
        let manifests = self.tasks.iter().map(|task| &task.manifest);
        let users = manifests.filter(|it| it.may_name_any(&retired));
        let users = users.map(Arc::downgrade).collect();
        self.garbage.push((sum_bytes(&retired), users));
    }

    fn advance_tasks(&mut self) {
        let reader_count = self
            .tasks
            .iter()
            .filter(|it| it.unwritten_bytes == 0)
            .count();
        for task in &mut self.tasks {
            if task.unwritten_bytes == 0 {
                let read_bytes = READ_BYTES_PER_SECOND / reader_count as u64;
                task.unread_bytes = task.unread_bytes.saturating_sub(read_bytes);
            }
            task.unwritten_bytes = task.unwritten_bytes.saturating_sub(WRITE_BYTES_PER_SECOND);
        }
        while let Some(index) = self.tasks.iter().position(|task| task.unread_bytes == 0) {
            let task = self.tasks.remove(index);
            self.finish_task(task);
        }
        let is_running = |user: &Weak<Manifest>| user.strong_count() > 0;
        self.garbage
            .retain(|(_, users)| users.iter().any(is_running));
    }

    fn advance_second(&mut self) {
        self.second += 1;
        let (lsn, state) = (get_lsn(self.second), None);
        let run = self.create_run(LsnRange::new(self.manifest.durable.lsn, lsn), false);
        self.written_bytes += run.layout.byte_count;
        self.manifest
            .add_flushed(Some(&run), &Checkpoint { lsn, state });
        if self.second.is_multiple_of(RESTORE_INTERVAL_SECONDS) {
            // A multiplicative hash spreads the instants over the window.
            let age = self.second * 2_654_435_761 % self.tenant.window_seconds.min(self.second);
            self.pins.push((get_lsn(self.second - age), lsn));
        }
        if self
            .next_cleanup_second
            .take_if(|due| *due <= self.second)
            .is_some()
        {
            self.start_cleanup();
        }
        self.advance_tasks();
        self.start_compaction();
    }

    fn count_stored_bytes(&self) -> u64 {
        let get_written = |task: &Task| sum_bytes(&task.output) - task.unwritten_bytes;
        sum_bytes(&list_runs(&self.manifest))
            + self.garbage.iter().map(|(bytes, _)| bytes).sum::<u64>()
            + self.tasks.iter().map(get_written).sum::<u64>()
    }
}

fn list_runs(manifest: &Manifest) -> Vec<Arc<Run>> {
    let runs = HashMap::from_iter(manifest.iter_runs().map(|run| (run.id, run.clone())));
    runs.into_values().collect()
}

fn run_model(tenant: Tenant, second_count: u64) -> Figures {
    let (lsn, state) = (Lsn::ZERO, None);
    let mut model = Model {
        tenant,
        geometry: Geometry::default(),
        second: 0,
        manifest: Manifest::new(Checkpoint { lsn, state }),
        claims: Claims::default(),
        tasks: Vec::new(),
        next_cleanup_second: Some(tenant.window_seconds),
        pins: Vec::new(),
        garbage: Vec::new(),
        written_bytes: 0,
    };
    let mut figures = Figures::default();
    for _ in 0..second_count {
        model.advance_second();
        let (current, horizon) = (&model.manifest.current, model.manifest.horizon);
        let kept_seconds = model.second - horizon.0 / LOG_BYTES_PER_SECOND;
        let lag_seconds = kept_seconds.saturating_sub(tenant.window_seconds);
        for (maximum, value) in [
            (&mut figures.run_count, current.iter_runs().count() as u64),
            (&mut figures.current_bytes, sum_bytes(current.iter_runs())),
            (&mut figures.stored_bytes, model.count_stored_bytes()),
            (&mut figures.horizon_lag_seconds, lag_seconds),
        ] {
            *maximum = value.max(*maximum);
        }
    }
    figures.written_percent = 100 * model.written_bytes / (get_lsn(second_count).0 / 2);
    figures
}

/// Requires half an hour and five hours to stay within the same `limits`.
fn check_limits(cache_share_bytes: u64, limits: &Figures) {
    let tenant = Tenant {
        summary_bytes: 5 * GB,
        window_seconds: 132,
        cache_share_bytes,
    };
    for second_count in [1800, 18_000] {
        let figures = run_model(tenant, second_count);
        println!("{second_count} s: {figures:?}");
        assert!(
            figures.run_count <= limits.run_count
                && figures.current_bytes <= limits.current_bytes
                && figures.stored_bytes <= limits.stored_bytes
                && figures.horizon_lag_seconds <= limits.horizon_lag_seconds
                && figures.written_percent <= limits.written_percent,
            "{figures:?} after {second_count} s, expected at most {limits:?}"
        );
    }
}

#[test]
fn ten_times_the_log_needs_no_more_than_twice_the_database_in_the_disk_cache() {
    let limits = Figures {
        run_count: 40,
        current_bytes: 10 * GB,
        stored_bytes: 25 * GB,
        horizon_lag_seconds: 70,
        written_percent: 480,
    };
    check_limits(13 * GB, &limits);
}

#[test]
fn ten_times_the_log_stays_within_the_same_limits_on_a_large_disk() {
    let limits = Figures {
        run_count: 35,
        current_bytes: 15 * GB,
        stored_bytes: 29 * GB,
        horizon_lag_seconds: 170,
        written_percent: 570,
    };
    check_limits(1000 * GB, &limits);
}
