//! An operator who follows the documented procedure for a branch that has lost two log disks.

use std::sync::Arc;

use anyhow::{Context as _, anyhow, ensure};
use futures::future::try_join_all;
use tokio_util::sync::CancellationToken;

use super::administrator::*;
use super::copier::Copier;
use super::tenants::TenantFactory;
use super::{ATTEMPT_TIMEOUT, Branch, Context};
use crate::record::*;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const TENANT_COUNT: usize = 2;

/// Returns the `main` branches of new tenants, whose clients run until `stop` is cancelled.
pub async fn start_recoverable_tenants(
    context: &Arc<Context>,
    stop: &CancellationToken,
) -> anyhow::Result<Vec<Arc<Branch>>> {
    let factory = TenantFactory::new(context).await?;
    try_join_all((0..TENANT_COUNT).map(async |_| {
        let main = factory.create_tenant(None).await?;
        start_administered_clients(&main, stop).await?;
        // This archives the log, so every later copy has the tables.
        main.fetch_details().await?;
        main.wait_for_commit().await?;
        Ok(main)
    }))
    .await
}

/// Replaces `main` if its log is lost. Then restores, reads and verifies the tenant.
pub async fn recover_tenant(main: &Arc<Branch>) -> anyhow::Result<()> {
    let is_lost = wait_for_commit_or_loss(main).await?;
    rotate_password(main).await?;
    let main = if is_lost {
        replace_lost_branch(main).await?
    } else {
        main.clone()
    };
    main.commit_with_retries().await?;
    main.check_restore(get_time()).await?;
    main.read_after_restart(ReadKind::Ordinary).await?;
    let service = &main.context.service;
    service.run_command(&["verify", &main.tenant]).await?;
    Ok(())
}

/// Returns whether the service reports the log as lost. A log that was repaired in time is not.
async fn wait_for_commit_or_loss(main: &Arc<Branch>) -> anyhow::Result<bool> {
    let description = format!("waiting for the repair or the loss of {}", main.id);
    retry_until_success(&description, RECOVERY_TIMEOUT, || async {
        let service = &main.context.service;
        match service.run_command(&["history", &main.tenant]).await {
            Err(error) if error.to_string().contains("are lost") => return Ok(true),
            result => result?,
        };
        let details = main.fetch_details().await?;
        ensure!(details["available_log_node_count"] == 3, "{details}");
        main.try_commit().await.map(|()| false)
    })
    .await
}

async fn replace_lost_branch(main: &Arc<Branch>) -> anyhow::Result<Arc<Branch>> {
    report_progress(&format!("  replace {}, whose log is lost", main.id));
    let copier = Copier::new(main.clone());
    let copy = retry_until_success("restoring the archive", RECOVERY_TIMEOUT, || async {
        let details = main.fetch_details().await?;
        let time = parse_time(&details["latest_restorable"]).context("no latest_restorable")?;
        let copy = copier.create_copy(main, Some(time)).await?;
        copy.context("no copy was created")
    })
    .await?;
    let has_tables = copy.read_with_retries(ReadKind::First).await?;
    ensure!(has_tables, "{} lacks the archived tables", copy.id);
    write_identity(&copy).await?;
    advance_sequence_after_refusal(&copy).await?;
    let promotion = begin_promotion(main, &copy, get_time());
    repeat_command(&copy, &["branch", "promote", "--skip-sequences"]).await?;
    promotion.record_completion();
    let previous = find_live_branch(main).await?;
    delete_branch(&*previous.with_context(|| format!("{} is not listed", main.id))?).await?;
    // The clients of the original URL commit again.
    main.wait_for_commit().await?;
    let promoted = find_live_branch(&copy).await?;
    promoted.with_context(|| format!("{} is not listed", copy.id))
}

/// The values that the lost log has issued are unknown, so a promotion must not guess them.
async fn advance_sequence_after_refusal(copy: &Arc<Branch>) -> anyhow::Result<()> {
    retry_until_success("a promotion's refusal", 2 * RECOVERY_TIMEOUT, || async {
        let arguments = ["branch", "promote", &copy.tenant, &copy.name];
        match copy.context.service.run_command(&arguments).await {
            Err(error) if error.to_string().contains("has lost the end of its log") => Ok(Ok(())),
            result => Ok(Err(anyhow!(
                "a lost log was replaced with no refusal: {}",
                result?
            ))),
        }
    })
    .await??;
    retry_until_success("advancing the sequence", RECOVERY_TIMEOUT, || async {
        let session = copy.connect_with_retries().await?;
        let sql = "SELECT setval('entries_serial_seq', nextval('entries_serial_seq') + (1 << 30))";
        tokio::time::timeout(ATTEMPT_TIMEOUT, session.execute_sql(sql)).await?
    })
    .await
}
