//! Faults while a consumer reads a branch's changes.

use anyhow::Context;

use super::Injector;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};
use crate::workload::Consumer;

impl Injector<'_> {
    pub(super) async fn stream_changes(&mut self) -> anyhow::Result<()> {
        let branches = &self.workload.loaded_branches;
        let consumers = branches
            .iter()
            .map(|branch| Consumer::start(branch.clone()));
        let consumers = futures::future::try_join_all(consumers).await?;
        let wait_for_consumers = async || {
            let waits = consumers.iter().map(Consumer::wait_for_commit);
            futures::future::try_join_all(waits).await
        };
        for step in 0..7 {
            wait_for_consumers().await?;
            match step {
                0 | 3 => self.kill_computes().await?,
                1 => self.lose_compute_host().await?,
                2 => self.pause_writer().await?,
                4 => self.diverge_log_tails().await?,
                5 => self.lose_quorum().await?,
                _ => {
                    let branch = self.choose_branch()?;
                    let attempt = || async { Ok(branch.run_command(&["compute", "move"]).await?) };
                    retry_until_success("a move", RECOVERY_TIMEOUT, attempt).await?;
                }
            }
        }
        let ends = consumers.into_iter().map(Consumer::finish_stream);
        let result = futures::future::try_join_all(ends).await;
        result.map(drop).context("the end of a change stream")
    }
}
