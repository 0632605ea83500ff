//! Keeps unlogged rows while some compute hosts run the previous release.
//!
//! Such a host has them outside the log, so a fence or an election loses them.

use crate::{
    Environment,
    calls::wait_for_return,
    placement::{NodeView, Topology},
};
use std::time::Duration;
use types::NodeAddress;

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
