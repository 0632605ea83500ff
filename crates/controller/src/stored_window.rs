//! Stores this controller's `--retention` in the cluster record.

use crate::Controller;
use api::ErrorCode;
use catalog::ClusterRecord;
use control_protocol::ClusterView;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Waits through an outage of the object store.
pub async fn store_retention_flag(controller: &Controller) -> anyhow::Result<()> {
    let flag = controller.options.retention_flag;
    let apply_flag = |cluster: &mut ClusterRecord| {
        let is_unchanged = controller.options.is_retention_unchanged;
        let window = flag.map(|flag| flag.0);
        cluster.retention.apply_flag(window, is_unchanged);
    };
    while let Err(error) = controller.update_cluster(apply_flag).await {
        anyhow::ensure!(error.0.code == ErrorCode::Unavailable, "{error}");
        tracing::warn!(%error, "cannot read the retention window yet");
        tokio::time::sleep(RETRY_DELAY).await;
    }
    let stored = controller.get_retention();
    if let Some(flag) = flag.filter(|flag| flag.0 != stored.0) {
        tracing::warn!(%flag, %stored, "ignoring --retention; `bunting retention set` changes the stored window");
    }
    if !controller.cluster.lock().retention.is_known() {
        tracing::warn!("no history is deleted until `bunting retention set` stores the window");
    }
    Ok(())
}
