//! The client that promotes, deletes, expires and undeletes the branches of one tenant under load,
//! and rotates their passwords.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use rand::{random_bool, random_range};
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::clients::{spawn_request, start_clients};
use super::copier::Copier;
use super::passwords::{Password, Validity};
use super::session::Session;
use super::{ATTEMPT_TIMEOUT, Branch};
use crate::record::*;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const COMMIT_RATE: f64 = 50.0;
const STEP_INTERVAL_MAX: Duration = Duration::from_secs(1);
const ROTATION_STEP_INTERVAL: usize = 3;
const PASSWORD_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const EXPIRY_DELAY: Duration = Duration::from_secs(3);
const CONCURRENT_UNDELETIONS_MAX: usize = 4;

pub(super) struct Administrator {
    /// The branch that now has the name `main`.
    main: Arc<Branch>,
    started_at: Time,
    undeletions: JoinSet<()>,
}

impl Administrator {
    /// Starts clients that use the URL of `main` until `stop_clients` is cancelled.
    pub async fn start(
        main: Arc<Branch>,
        stop_clients: &CancellationToken,
    ) -> anyhow::Result<Self> {
        start_administered_clients(&main, stop_clients).await?;
        Ok(Self {
            main,
            started_at: get_time(),
            undeletions: JoinSet::new(),
        })
    }

    /// Returns the copier for the tenant's final checks.
    pub async fn run_operations(mut self, stop: CancellationToken) -> Copier {
        let context = self.main.context.clone();
        for step_index in (1..).take_while(|_| !stop.is_cancelled()) {
            let result = if step_index % ROTATION_STEP_INTERVAL == 0 {
                rotate_password(&self.main).await
            } else {
                self.replace_main().await
            };
            context.recorder.record_recovery_failure(result);
            sleep(STEP_INTERVAL_MAX.mul_f64(rand::random())).await;
        }
        self.undeletions.join_all().await;
        Copier::new(self.main)
    }

    async fn replace_main(&mut self) -> anyhow::Result<()> {
        let (now, settings) = (get_time(), self.main.context.settings);
        let earliest_time = self.started_at + settings.clock_tolerance;
        let window = earliest_time.max(now - settings.retention / 2).min(now)..=now;
        let restore_time = random_bool(0.7).then(|| random_range(window));
        let copier = Copier::new(self.main.clone());
        let Some(copy) = copier.create_copy(&self.main, restore_time).await? else {
            return Ok(());
        };
        if !copy.read_with_retries(ReadKind::First).await? {
            return delete_branch(&copy).await;
        }
        write_identity(&copy).await?;
        let mut previous = self.promote_branch(&copy).await?;
        if let Some(branch) = previous.as_ref().filter(|_| random_bool(0.3)) {
            previous = self.promote_branch(branch).await?;
        }
        let Some(previous) = previous else {
            return Ok(());
        };
        previous.read_with_retries(ReadKind::Ordinary).await?;
        while self.undeletions.try_join_next().transpose()?.is_some() {}
        delete_branch(&previous).await?;
        if self.undeletions.len() == CONCURRENT_UNDELETIONS_MAX {
            return Ok(());
        }
        // A later promotion can reuse the name of a deleted branch, so this one gets another.
        let name = previous.context.generate_name("undeleted");
        let Some(previous) = undelete_branch(&previous, &name).await? else {
            return Ok(());
        };
        let tracker = previous.context.pending_requests.clone();
        self.undeletions.spawn(tracker.track_future(async move {
            let result = delete_and_undelete(&previous).await;
            previous.context.recorder.record_recovery_failure(result);
        }));
        Ok(())
    }

    /// Returns the replaced branch under its new name, or `None` if `branch` expired first.
    async fn promote_branch(
        &mut self,
        branch: &Arc<Branch>,
    ) -> anyhow::Result<Option<Arc<Branch>>> {
        branch.commit_with_retries().await?;
        let sessions = [
            self.main.connect_with_retries().await?,
            branch.connect_with_retries().await?,
        ];
        exchange_passwords(&self.main, branch);
        // The promotion must remove this expiry.
        let has_expiry = random_bool(0.3);
        if has_expiry {
            set_expiry(branch).await?;
        }
        let start = branch
            .context
            .announce_operation(OperationKind::Promotion)
            .await;
        let mut promotion = begin_promotion(&self.main, branch, start);
        let response = repeat_command(branch, &["branch", "promote"]).await?;
        let mut interval = Interval::end_now(start);
        let Some(promoted) = find_live_branch(branch).await? else {
            ensure!(has_expiry && response.is_none(), "{} is lost", branch.id);
            promotion.operation.kind = OperationKind::RefusedPromotion;
            promotion.operation.changes.clear();
            return Ok(None);
        };
        let previous = find_live_branch(&self.main).await?;
        let previous = previous.with_context(|| format!("{} is lost", self.main.id))?;
        ensure!(promoted.name == self.main.name, "{} is not main", branch.id);
        // The password of `main` stays as it is, because its URL must keep working.
        branch.context.passwords.remove_password(&previous);
        branch.context.passwords.add_password(&previous)?;
        let mut kind = OperationKind::Promotion;
        if response.is_none() {
            // An attempt took effect and reported failure, so maintenance must revoke the writers.
            for session in &sessions {
                wait_for_revocation(session).await?;
            }
            previous.commit_with_retries().await?;
            promoted.commit_with_retries().await?;
            (kind, interval) = (
                OperationKind::InterruptedPromotion,
                Interval::end_now(start),
            );
        }
        let changes = vec![
            (promoted.get_name_key(), Some(promoted.id.clone())),
            (previous.get_name_key(), Some(previous.id.clone())),
            (branch.get_name_key(), None),
        ];
        promotion.operation = Operation {
            kind,
            interval,
            changes,
        };
        drop(promotion);
        for session in sessions {
            spawn_request(branch, async move { session.read_heads().await });
        }
        send_foreign_password(&promoted, branch);
        exchange_passwords(&promoted, &previous);
        self.main = promoted;
        Ok(Some(previous))
    }
}

/// Starts clients that also record which branch the URL of `main` reaches, and which password works.
pub(super) async fn start_administered_clients(
    main: &Arc<Branch>,
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    write_identity(main).await?;
    main.context.passwords.add_tenant(main)?;
    start_clients(main, COMMIT_RATE, stop);
    let prober = probe_previous_password(main.clone());
    tokio::spawn(stop.clone().run_until_cancelled_owned(prober));
    Ok(())
}

pub(super) fn begin_promotion<'a>(
    main: &Branch,
    branch: &'a Branch,
    start: Time,
) -> PendingOperation<'a> {
    let changes = vec![
        (main.get_name_key(), Some(branch.id.clone())),
        (branch.get_name_key(), None),
    ];
    let recorder = &branch.context.recorder;
    recorder.begin_operation(OperationKind::Promotion, start, changes)
}

/// Deletes `branch` under load, and recovers it at once, near the end of the retention or after it.
async fn delete_and_undelete(branch: &Arc<Branch>) -> anyhow::Result<()> {
    let stop_clients = CancellationToken::new();
    start_clients(branch, COMMIT_RATE, &stop_clients);
    let clients = stop_clients.drop_guard();
    branch.wait_for_commit().await?;
    if random_bool(0.3) {
        set_expiry(branch).await?;
        retry_until_success("an expiry", 2 * RECOVERY_TIMEOUT, || async {
            let is_deleted = find_live_branch(branch).await?.is_none();
            ensure!(is_deleted, "{} is still listed", branch.id);
            Ok(())
        })
        .await?;
    } else {
        delete_branch(branch).await?;
    }
    drop(clients);
    let retention = Duration::from_micros(branch.context.settings.retention.unsigned_abs());
    let factor_max = if random_bool(0.5) { 0.05 } else { 1.5 };
    sleep(retention.mul_f64(random_range(0.0..factor_max))).await;
    if undelete_branch(branch, &branch.name).await?.is_none() {
        return Ok(());
    }
    let last_commit_time = branch.last_commit.borrow().interval.end;
    branch.check_restore(last_commit_time).await?;
    branch.commit_with_retries().await?;
    branch.read_after_restart(ReadKind::Ordinary).await?;
    delete_branch(branch).await
}

pub(super) async fn delete_branch(branch: &Branch) -> anyhow::Result<()> {
    let start = branch
        .context
        .announce_operation(OperationKind::Deletion)
        .await;
    let (recorder, changes) = (
        &branch.context.recorder,
        vec![(branch.get_name_key(), None)],
    );
    let deletion = recorder.begin_operation(OperationKind::Deletion, start, changes);
    repeat_command(branch, &["branch", "delete"]).await?;
    deletion.record_completion();
    Ok(())
}

/// Returns `branch` under `name`, or `None` if it is no longer recoverable.
async fn undelete_branch(branch: &Branch, name: &str) -> anyhow::Result<Option<Arc<Branch>>> {
    let start = get_time();
    let response = repeat_command(branch, &["branch", "undelete", "--name", name]).await?;
    let interval = Interval::end_now(start);
    let recovered = find_live_branch(branch).await?;
    ensure!(
        recovered.is_some() || response.is_none(),
        "{} is lost",
        branch.id
    );
    if let Some(branch) = &recovered {
        branch.context.passwords.add_password(branch)?;
    }
    let (kind, change) = match &recovered {
        Some(branch) => (
            OperationKind::Undeletion,
            (branch.get_name_key(), Some(branch.id.clone())),
        ),
        None => (
            OperationKind::RefusedUndeletion,
            (branch.get_name_key(), None),
        ),
    };
    branch
        .context
        .recorder
        .record_operation(kind, interval, vec![change]);
    Ok(recovered)
}

async fn set_expiry(branch: &Branch) -> anyhow::Result<()> {
    let start = get_time() + convert_to_microseconds(EXPIRY_DELAY);
    let delay = format!("--at={} seconds", EXPIRY_DELAY.as_secs());
    let (interval, changes) = (
        Interval { start, end: start },
        vec![(branch.get_name_key(), None)],
    );
    branch
        .context
        .recorder
        .record_operation(OperationKind::Expiry, interval, changes);
    repeat_command(branch, &["branch", "expire", &delay]).await?;
    Ok(())
}

pub(super) async fn rotate_password(main: &Arc<Branch>) -> anyhow::Result<()> {
    let context = &main.context;
    let start = context.announce_operation(OperationKind::Rotation).await;
    let changes = vec![(context.passwords.start_rotation(&main.tenant), None)];
    let rotation = context
        .recorder
        .begin_operation(OperationKind::Rotation, start, changes);
    let arguments = ["tenant", "rotate-password", &main.tenant];
    let attempt = || async { Ok(context.service.run_command(&arguments).await?) };
    let list = retry_until_success("a rotation", 2 * RECOVERY_TIMEOUT, attempt).await?;
    let list = list["branches"]
        .as_array()
        .context("the rotation returned no branches")?;
    let branches = list.iter().map(|json| Branch::from_json(context, json));
    let branches = branches.collect::<anyhow::Result<Vec<_>>>()?;
    context.passwords.finish_rotation(&main.tenant, &branches)?;
    rotation.record_completion();
    send_previous_password(main);
    Ok(())
}

async fn probe_previous_password(main: Arc<Branch>) {
    loop {
        send_previous_password(&main);
        sleep(PASSWORD_PROBE_INTERVAL).await;
    }
}

fn send_previous_password(main: &Arc<Branch>) {
    if let Some(password) = main.context.passwords.find_previous_password(main) {
        spawn_request(
            main,
            Session::connect_with_password(main.clone(), Some(password)),
        );
    }
}

/// Tries the password of each branch on the other.
fn exchange_passwords(left: &Arc<Branch>, right: &Arc<Branch>) {
    send_foreign_password(left, right);
    send_foreign_password(right, left);
}

/// Connects to `target` with the password of `source`, which must fail.
fn send_foreign_password(target: &Arc<Branch>, source: &Branch) {
    if let Some(Password { bytes, .. }) = source.context.passwords.find_password(source) {
        let password = Password {
            validity: Validity::Never,
            bytes,
        };
        spawn_request(
            target,
            Session::connect_with_password(target.clone(), Some(password)),
        );
    }
}

pub(super) async fn write_identity(branch: &Arc<Branch>) -> anyhow::Result<()> {
    retry_until_success("writing the identity", RECOVERY_TIMEOUT, || async {
        let session = branch.connect_with_retries().await?;
        timeout(ATTEMPT_TIMEOUT, session.write_identity()).await?
    })
    .await
}

async fn wait_for_revocation(session: &Session) -> anyhow::Result<()> {
    retry_until_success("revoking a writer", RECOVERY_TIMEOUT, || async {
        let result = timeout(ATTEMPT_TIMEOUT, session.read_heads()).await;
        ensure!(!matches!(result, Ok(Ok(()))), "it still answers");
        Ok(())
    })
    .await
}

pub(super) async fn repeat_command(
    branch: &Branch,
    command: &[&str],
) -> anyhow::Result<Option<Value>> {
    let arguments = [command, &[&branch.tenant, &branch.name]].concat();
    branch.context.service.repeat_command(&arguments).await
}

/// Returns `branch` under its current name, unless it is deleted.
pub(super) async fn find_live_branch(branch: &Branch) -> anyhow::Result<Option<Arc<Branch>>> {
    let arguments = ["branch", "list", &branch.tenant];
    let list = branch.context.service.repeat_command(&arguments).await?;
    let list = list.with_context(|| format!("{} is lost", branch.tenant))?;
    let mut branches = list["branches"].as_array().into_iter().flatten();
    let Some(json) = branches.find(|json| json["created_at"] == *branch.created_at) else {
        return Ok(None);
    };
    let renamed = Branch::from_json(&branch.context, json)?;
    let id = branch.id.clone();
    Ok(Some(Arc::new(Branch { id, ..renamed })))
}
