//! Keeps unlogged rows while some compute hosts run the previous release.
//!
//! Such a host has them outside the log, so a fence or an election loses them. It also takes an
//! interrupted conversion for a crash, and deletes the rows that the conversion reads. A host of
//! release 0.2.0 converts beside it, and relies on every later controller for these checks.

use crate::{
    Environment,
    calls::{call_while_up, wait_for_return},
    computes::STOP_TIMEOUT,
    error::{Error, Result},
    placement::{NodeView, Topology},
};
use futures::future::try_join_all;
use rpc::compute::RevokeCompute;
use std::time::Duration;
use types::{BranchKey, NodeAddress};

/// The stall for which the previous release promises to keep unlogged rows.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Topology {
    pub(crate) fn runs_earlier_release(&self, host: &NodeAddress) -> bool {
        self.find_node(&host.name)
            .is_some_and(|view| view.runs_earlier_release)
    }
}

/// Returns whether `host` runs the previous release, is down in `topology`, and has returned in time.
pub(crate) async fn wait_for_stalled_host(
    environment: &impl Environment,
    topology: &Topology,
    host: &NodeAddress,
) -> bool {
    let may_return = |view: &NodeView| view.down_time < STALL_TIMEOUT;
    topology.runs_earlier_release(host)
        && topology.is_down(host)
        && wait_for_return(environment, host, may_return).await
}

/// Fails if a start of branch `key` on `target` would empty its unlogged tables.
pub(crate) async fn check_move_target(
    environment: &impl Environment,
    key: BranchKey,
    target: &NodeAddress,
) -> Result<()> {
    if environment.get_topology().runs_earlier_release(target)
        && environment.has_conversion_marker(key).await?
    {
        return Err(Error::new_unavailable(format!(
            "the conversion of the branch's unlogged tables is unfinished, and {0} would empty \
             them; start the branch on its host, or restart {0} with the new binary",
            target.name
        )));
    }
    Ok(())
}

/// Must precede a fence of a branch that is assigned to `host`. After a late move to a host of the
/// previous release, the source may be converting, and answers `request` only once it has finished.
pub(crate) async fn wait_for_conversion(
    environment: &impl Environment,
    host: &NodeAddress,
    request: &RevokeCompute,
) -> Result<()> {
    let topology = environment.get_topology();
    if !topology.runs_earlier_release(host)
        || !environment.has_conversion_marker(request.key).await?
    {
        return Ok(());
    }
    let sources = topology
        .iter_live_compute_hosts()
        .filter(|source| !topology.runs_earlier_release(source));
    try_join_all(sources.map(|source| call_while_up(environment, source, request, STOP_TIMEOUT)))
        .await?;
    Ok(())
}
