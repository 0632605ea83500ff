//! Reads and checks every needed object once per interval, and repairs what has an intact copy.
//!
//! One controller runs a pass, and replaces its cursor by compare-and-swap, so another continues it.
//! Two that run at once only repeat work.

mod progress;
mod repair;
mod step;

pub use repair::scrub_log;

use crate::Controller;
use bytesize::ByteSize;
use control_protocol::{
    ClusterView,
    error::{Error, Result},
};
use futures::{StreamExt, stream::FuturesUnordered};
use object_client::{CasOutcome, Version};
use progress::{PROGRESS_FORMAT, Position, Progress, Totals};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};
use types::{FormatVersion, Timestamp};

const PROGRESS_KEY: &str = "scrub/progress";
const POLL_INTERVAL_MAX: Duration = Duration::from_secs(600);
const SAVE_INTERVAL_MAX: Duration = Duration::from_secs(10);
const CONCURRENT_TENANTS_MAX: usize = 8;
/// One step reads what the budget allows in this time, and at most `STEP_BYTES_MAX`.
const STEP_DURATION: Duration = Duration::from_secs(2);
const STEP_BYTES_MAX: u64 = 1 << 30;
/// Charged for each object, so that the budget also bounds the rate of requests.
const OBJECT_COST_BYTES: u64 = 128 << 10;
/// After this many, the tenant is listed as incomplete, and checked again later.
const FAILED_STEPS_MAX: u32 = 5;

#[derive(Clone, Debug, clap::Args)]
pub struct ScrubOptions {
    /// How often every needed object in the object store is read and checked
    #[arg(long, env = "BUNTING_STORE_SCRUB_INTERVAL", default_value = "28d", value_parser = parse_interval)]
    store_scrub_interval: Duration,
    /// The bytes per second that this check reads, over the whole cluster
    #[arg(long, env = "BUNTING_STORE_SCRUB_RATE", default_value = "400MB", value_parser = parse_rate)]
    store_scrub_rate: u64,
}

fn parse_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    let is_valid = (1..=366 * 24 * 3600).contains(&interval.as_secs());
    anyhow::ensure!(is_valid, "the interval must be between a second and a year");
    Ok(interval)
}

fn parse_rate(text: &str) -> anyhow::Result<u64> {
    let rate = text.parse::<ByteSize>().map_err(anyhow::Error::msg)?;
    anyhow::ensure!(rate >= ByteSize::mb(1), "the rate must be at least 1MB");
    Ok(rate.as_u64())
}

impl ScrubOptions {
    fn get_poll_interval(&self) -> Duration {
        POLL_INTERVAL_MAX.min(self.store_scrub_interval / 4)
    }
}

pub async fn scrub_store(controller: Arc<Controller>) {
    let started_at = Timestamp::now();
    publish_metrics(&controller, &Progress::default(), started_at);
    loop {
        sleep(controller.options.scrub.get_poll_interval()).await;
        let poll = async {
            let (mut progress, version) = read_progress(&controller).await?;
            publish_metrics(&controller, &progress, started_at);
            if is_responsible(&controller)
                && progress.start_due_work(
                    Timestamp::now(),
                    controller.options.scrub.store_scrub_interval,
                )
            {
                Scrubber {
                    controller: &controller,
                    progress,
                    version,
                    started_at,
                }
                .run_steps()
                .await?;
            }
            Ok::<_, Error>(())
        };
        if let Ok(Err(error)) = tasks::catch_panic("a scrub", poll).await {
            tracing::warn!(%error, "the scrub is interrupted, and continues later");
        }
    }
}

fn is_responsible(controller: &Controller) -> bool {
    controller.node.format.supports(FormatVersion::V3)
        && controller
            .get_topology()
            .is_responsible(&controller.node.address.name, 1)
}

/// A damaged cursor starts a new pass.
async fn read_progress(controller: &Controller) -> Result<(Progress, Option<Version>)> {
    let object = controller.node.objects.get_object(PROGRESS_KEY).await?;
    let progress = object
        .as_ref()
        .and_then(|it| PROGRESS_FORMAT.decode_named(&it.bytes).ok());
    Ok((progress.unwrap_or_default(), object.map(|it| it.version)))
}

pub async fn get_status(controller: &Controller) -> Result<api::ScrubStatus> {
    let (progress, _) = read_progress(controller).await?;
    let problems = progress.problems.into_iter();
    Ok(api::ScrubStatus {
        checked_since: progress
            .completed_pass_started_at
            .map(|time| time.to_string()),
        pass_started_at: progress.pass.map(|pass| pass.started_at.to_string()),
        object_count: progress.totals.object_count,
        byte_count: progress.totals.byte_count,
        repair_count: progress.totals.repair_count,
        problems: problems
            .map(|(tenant, problem)| api::ScrubProblem { tenant, problem })
            .collect(),
    })
}

/// `started_at` is the start of this controller, from which the first pass is due.
fn publish_metrics(controller: &Controller, progress: &Progress, started_at: Timestamp) {
    let interval = controller.options.scrub.store_scrub_interval;
    let due_at = match (progress.completed_pass_started_at, &progress.pass) {
        (Some(time), _) => time + interval,
        (None, pass) => pass.as_ref().map_or(started_at, |pass| pass.started_at),
    };
    let overdue = Timestamp::now().duration_since(due_at + interval);
    metrics::gauge!("bunting_controller_scrub_overdue_seconds").set(overdue.as_secs_f64());
    metrics::gauge!("bunting_controller_scrub_damaged_tenants").set(progress.problems.len() as f64);
}

struct Scrubber<'a> {
    controller: &'a Controller,
    progress: Progress,
    version: Option<Version>,
    started_at: Timestamp,
}

impl Scrubber<'_> {
    async fn run_steps(&mut self) -> Result<()> {
        let (controller, options) = (self.controller, &self.controller.options.scrub);
        let mut lost_names = Vec::new();
        let mut names = controller.catalog.list_stored_tenants().await?;
        for name in controller.catalog.list_lost_tenants().await? {
            if repair::restore_record(controller, &name).await? {
                metrics::counter!("bunting_controller_scrub_repairs_total").increment(1);
                self.progress.totals.repair_count += 1;
                names.push(name);
                continue;
            }
            let problem = format!("object catalog/tenants/{name} is missing");
            tracing::error!(tenant = name, problem, "the scrub cannot repair an object");
            self.progress.finish_tenant(&name, Some(problem));
            lost_names.push(name);
        }
        names.sort();
        let step_bytes = options
            .store_scrub_rate
            .saturating_mul(STEP_DURATION.as_secs())
            .min(STEP_BYTES_MAX);
        let save_interval = SAVE_INTERVAL_MAX.min(options.get_poll_interval());
        let templates = &step::CheckedTemplates::default();
        let (mut steps, mut running_names) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut budget_time, mut saved_at) = (Instant::now(), Instant::now());
        loop {
            self.add_tenants(&names);
            for (name, position) in &self.progress.positions {
                if running_names.len() < CONCURRENT_TENANTS_MAX
                    && running_names.insert(name.clone())
                {
                    let (name, position) = (name.clone(), position.clone());
                    let start_time =
                        budget_time.max(Instant::now() + save_interval * position.failure_count);
                    steps.push(async move {
                        tokio::time::sleep_until(start_time).await;
                        let step =
                            step::run_step(controller, templates, &name, position, step_bytes);
                        let result = Box::pin(step).await;
                        (name, result)
                    });
                }
            }
            let Some((name, result)) = steps.next().await else {
                self.progress.finish_pass(|name| {
                    [&names, &lost_names]
                        .iter()
                        .any(|it| it.binary_search(name).is_ok())
                });
                return self.save_progress().await;
            };
            running_names.remove(&name);
            let totals = self.apply_result(&name, result);
            let cost_bytes = totals.byte_count + totals.object_count * OBJECT_COST_BYTES;
            let cost = Duration::from_secs_f64(cost_bytes as f64 / options.store_scrub_rate as f64);
            // Time that passes without reads is not saved up.
            budget_time = (budget_time + cost).max(Instant::now());
            if saved_at.elapsed() >= save_interval {
                self.save_progress().await?;
                saved_at = Instant::now();
                if !is_responsible(controller) {
                    return Ok(());
                }
            }
        }
    }

    fn add_tenants(&mut self, names: &[String]) {
        let Progress {
            pass, positions, ..
        } = &mut self.progress;
        while let Some(pass) = pass
            && positions.len() < CONCURRENT_TENANTS_MAX
            && let Some(name) = names.get(names.partition_point(|name| *name <= pass.last_name))
        {
            pass.last_name.clone_from(name);
            positions.entry(name.clone()).or_default();
        }
    }

    fn apply_result(&mut self, name: &str, result: Result<step::Step>) -> Totals {
        let step = result.unwrap_or_else(|error| {
            tracing::warn!(tenant = name, %error, "a step of the scrub has failed");
            let mut position: Position = self.progress.positions[name].clone();
            position.failure_count += 1;
            let is_last = position.failure_count >= FAILED_STEPS_MAX;
            if is_last {
                position.record_problem(&format!("the check is incomplete: {error}"));
            }
            step::Step {
                position,
                is_last,
                totals: Totals::default(),
            }
        });
        metrics::counter!("bunting_controller_scrubbed_bytes_total")
            .increment(step.totals.byte_count);
        metrics::counter!("bunting_controller_scrub_repairs_total")
            .increment(step.totals.repair_count);
        self.progress.totals.add_totals(step.totals);
        if step.is_last {
            self.progress.finish_tenant(name, step.position.problem);
        } else {
            self.progress
                .positions
                .insert(name.to_owned(), step.position);
        }
        step.totals
    }

    /// Fails in an outage of the object store, so that no tenant is listed for it.
    async fn save_progress(&mut self) -> Result<()> {
        self.progress.version += 1;
        let (objects, bytes) = (
            &self.controller.node.objects,
            PROGRESS_FORMAT.encode_named(&self.progress),
        );
        let write = objects.compare_and_swap(PROGRESS_KEY, self.version.as_ref(), bytes.into());
        let CasOutcome::Written(version) = write.await? else {
            return Err(Error::new_unavailable(format!(
                "the write of {PROGRESS_KEY} is unconfirmed"
            )));
        };
        self.version = Some(version);
        publish_metrics(self.controller, &self.progress, self.started_at);
        Ok(())
    }
}
