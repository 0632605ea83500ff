//! The client that branches and restores one tenant, and checks and deletes the copies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, bail};
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use tokio_util::sync::CancellationToken;

use super::listing::list_migrations;
use super::{Branch, Context};
use crate::check::Promise;
use crate::record::*;
use crate::service::CommandError;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const SECOND: Time = 1_000_000;
const EXIT_TIME_OUT_OF_RANGE: i32 = 3;
const WRITTEN_COPY_COUNT_MAX: usize = 2;
const UNREAD_COPY_COUNT_MAX: usize = 3;
/// A refusal, and two attempts at the nearest instant, which can expire during a fault.
const REQUEST_COUNT_MAX: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Copier {
    context: Arc<Context>,
    main: Arc<Branch>,
    started_at: Time,
    /// Copies with commits of their own, which are also sources.
    written_copies: Vec<Arc<Branch>>,
    /// Copies that are first read after cleanup has passed their branch point, with creation times.
    unread_copies: VecDeque<(Time, Arc<Branch>)>,
    /// Commit intervals of `main`. Their ends are the restore times with the least slack.
    commit_intervals: VecDeque<Interval>,
}

impl Copier {
    pub fn new(main: Arc<Branch>) -> Self {
        Self {
            context: main.context.clone(),
            started_at: main.last_commit.borrow().interval.end,
            main: main.clone(),
            written_copies: Vec::new(),
            unread_copies: VecDeque::new(),
            commit_intervals: VecDeque::new(),
        }
    }

    pub async fn create_copies(mut self, mean_interval: Duration, stop: CancellationToken) -> Self {
        loop {
            let delay = tokio::time::sleep(mean_interval.mul_f64(random_range(0.0..2.0)));
            if stop.run_until_cancelled(delay).await.is_none() {
                return self;
            }
            let result = self.run_step().await;
            self.context.recorder.record_recovery_failure(result);
        }
    }

    async fn run_step(&mut self) -> anyhow::Result<()> {
        let expiry_time = get_time() - 2 * self.context.settings.retention;
        if let Some((_, copy)) = self
            .unread_copies
            .pop_front_if(|(time, _)| *time < expiry_time)
        {
            copy.read_with_retries(ReadKind::First).await?;
            self.delete_branch(&copy.name).await?;
        }
        let source = self.written_copies.get(random_range(0..5));
        let source = source.unwrap_or(&self.main).clone();
        if source.id != self.main.id && random_bool(0.5) {
            source.commit_with_retries().await?;
        }
        if random_bool(0.15) {
            let migrations = list_migrations(&source).await?;
            let migration = migrations.choose(&mut rand::rng()).copied();
            for (time, _) in migration.iter().flat_map(|it| it.list_restore_times()) {
                source.check_restore(time).await?;
            }
        }
        let restore_time = self.choose_restore_time(&source);
        let Some(copy) = self.create_copy(&source, restore_time).await? else {
            return Ok(());
        };
        if self.unread_copies.len() < UNREAD_COPY_COUNT_MAX && random_bool(0.2) {
            self.unread_copies.push_back((get_time(), copy));
        } else if copy.read_with_retries(ReadKind::First).await? && random_bool(0.4) {
            self.keep_copy(copy).await?;
        } else {
            self.delete_branch(&copy.name).await?;
        }
        Ok(())
    }

    pub async fn check_restore(&self, time: Time) -> anyhow::Result<()> {
        if let Some(copy) = self.create_copy(&self.main, Some(time)).await? {
            copy.read_with_retries(ReadKind::First).await?;
            self.delete_branch(&copy.name).await?;
        }
        Ok(())
    }

    /// Returns `None` to branch at the head.
    fn choose_restore_time(&mut self, source: &Branch) -> Option<Time> {
        let (now, retention) = (get_time(), self.context.settings.retention);
        let window_start = self.started_at.max(now - retention).min(now);
        let intervals = &mut self.commit_intervals;
        intervals.retain(|interval| interval.start > window_start);
        intervals.push_back(self.main.last_commit.borrow().interval);
        let old_commit = intervals[random_range(0..intervals.len())];
        if random_bool(0.3)
            && let Some(time) = source.takeover_times.lock().pop_back()
        {
            return Some(time);
        }
        Some(match random_range(0..12) {
            0 | 1 => return None,
            2 => now,
            3 => source.last_commit.borrow().interval.end,
            4 | 5 => old_commit.end,
            6 => old_commit.start - 1,
            7 => now + random_range(0..100 * SECOND),
            8 => now - retention - random_range(0..100 * SECOND),
            _ => random_range(window_start..=now),
        })
    }

    /// After a refusal, passes the nearest reachable instant straight back. Repeats a failed request.
    pub async fn create_copy(
        &self,
        source: &Branch,
        mut restore_time: Option<Time>,
    ) -> anyhow::Result<Option<Arc<Branch>>> {
        let (mut absent_names, mut failed_names) = (Vec::new(), Vec::new());
        let (start, mut copy) = (get_time(), None);
        while absent_names.len() < REQUEST_COUNT_MAX {
            let name = self.context.generate_name("copy");
            let request = self.request_copy(source, &name, restore_time, !absent_names.is_empty());
            match request.await {
                Ok(json) => {
                    let branch = Branch {
                        creation: Some(Interval::end_now(start)),
                        ledger: source.ledger,
                        ..Branch::from_json(&self.context, &json)?
                    };
                    self.context.passwords.add_password(&branch)?;
                    copy = Some(Arc::new(branch));
                    break;
                }
                Err(error) => match parse_nearest_reachable(&error) {
                    Some(nearest) => {
                        absent_names.push(name);
                        restore_time = Some(nearest);
                    }
                    None if get_time() > start + convert_to_microseconds(RECOVERY_TIMEOUT) => {
                        bail!("copies failed for {RECOVERY_TIMEOUT:?}: {error}");
                    }
                    None => {
                        failed_names.push(name);
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                },
            }
        }
        for name in failed_names {
            self.delete_branch(&name).await?;
        }
        for name in absent_names {
            let arguments = ["branch", "show", &self.main.tenant, &name];
            if self.context.service.run_command(&arguments).await.is_ok() {
                let message = format!("{}/{name} exists after a refusal", self.main.tenant);
                self.context
                    .recorder
                    .record_failure(Promise::Refusals, message);
            }
        }
        Ok(copy)
    }

    async fn request_copy(
        &self,
        source: &Branch,
        name: &str,
        restore_time: Option<Time>,
        is_nearest_reachable: bool,
    ) -> Result<serde_json::Value, CommandError> {
        let time_text = restore_time.map(format_time);
        let mut arguments = match &time_text {
            Some(time) => vec!["restore", &source.tenant, "--at", time, "--name", name],
            None => vec!["branch", "create", &source.tenant, name],
        };
        arguments.extend(["--from", &source.name]);
        let start = get_time();
        let result = self.context.service.run_command(&arguments).await;
        let outcome = match &result {
            Ok(_) => CopyOutcome::Created,
            Err(error) if error.has_code("time_out_of_range") => CopyOutcome::Refused {
                nearest_reachable: parse_nearest_reachable(error),
            },
            Err(error) => CopyOutcome::Failed {
                message: error.to_string(),
                code: error.body["code"].as_str().map(str::to_owned),
            },
        };
        self.context
            .recorder
            .record_event(Event::CopyRequest(CopyRequest {
                source: source.id.clone(),
                branch: format!("{}/{name}", source.tenant),
                restore_time,
                is_nearest_reachable,
                interval: Interval::end_now(start),
                outcome,
            }));
        result
    }

    /// Lets `copy` diverge from its source. Deletes an older copy, which may be its parent.
    async fn keep_copy(&mut self, copy: Arc<Branch>) -> anyhow::Result<()> {
        self.context
            .written_copies
            .lock()
            .insert(copy.id.clone(), copy.clone());
        self.written_copies.push(copy.clone());
        for _ in 0..random_range(1..4) {
            copy.commit_with_retries().await?;
        }
        if self.written_copies.len() > WRITTEN_COPY_COUNT_MAX {
            let index = random_range(0..WRITTEN_COPY_COUNT_MAX);
            let old_copy = self.written_copies.remove(index);
            self.retire_branch(&old_copy).await?;
            self.delete_branch(&old_copy.name).await?;
        }
        Ok(())
    }

    async fn retire_branch(&self, branch: &Arc<Branch>) -> anyhow::Result<()> {
        *branch.is_retired.write().await = true;
        self.context.written_copies.lock().remove(&branch.id);
        branch.read_after_restart(ReadKind::Last).await?;
        branch.scan_ledger().await
    }

    async fn delete_branch(&self, name: &str) -> anyhow::Result<()> {
        let arguments = ["branch", "delete", &self.main.tenant, name];
        self.context.service.repeat_command(&arguments).await?;
        Ok(())
    }

    /// With no fault and no other client, every request must succeed.
    pub async fn finish_copies(mut self) -> anyhow::Result<()> {
        let retention = self.context.settings.retention;
        for offset in [-2 * retention, -retention / 2, 0, 100 * SECOND] {
            let attempt = || async {
                let copy = self.create_copy(&self.main, Some(get_time() + offset));
                copy.await?.context("no copy was created")
            };
            let description = format!("a restore of {} at {offset} µs from now", self.main.id);
            let copy = retry_until_success(&description, RECOVERY_TIMEOUT, attempt).await?;
            self.unread_copies.push_back((get_time(), copy));
        }
        for (_, copy) in &self.unread_copies {
            copy.read_with_retries(ReadKind::First).await?;
            copy.run_command(&["compute", "suspend"]).await?;
        }
        for branch in self.written_copies.iter().chain([&self.main]) {
            self.retire_branch(branch).await?;
        }
        let arguments = ["verify", &self.main.tenant];
        match self.context.service.run_command(&arguments).await {
            Err(error) if error.has_code("unavailable") => bail!(error),
            Err(error) => self
                .context
                .recorder
                .record_failure(Promise::Durability, error.to_string()),
            Ok(_) => {}
        }
        Ok(())
    }
}

fn parse_nearest_reachable(error: &CommandError) -> Option<Time> {
    let time = parse_time(&error.body["nearest_reachable"]);
    time.filter(|_| error.exit_code == Some(EXIT_TIME_OUT_OF_RANGE))
}
