//! Confirms a request's time with the clocks of a branch's log nodes, two of which are right.

use crate::{
    Environment,
    clock::{RequestClock, run_until_timeout},
    error::{Error, Result},
};
use catalog::BranchRecord;
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeSet, time::Duration};
use types::{CLOCK_SKEW_MAX, NodeAddress};

pub const CONFIRMING_NODE_COUNT: usize = 2;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Returns once `clock.received_at` is in the past for two log nodes of `branch` that agree with
/// `clock`. Only then does a later head hold every commit that is acknowledged by that time. For a
/// parked log, the nodes that a wake would choose answer.
pub async fn confirm_request_time(
    environment: &impl Environment,
    branch: &BranchRecord,
    clock: RequestClock,
) -> Result<()> {
    let substitute = (branch.log_configuration.is_parked())
        .then(|| {
            environment
                .get_topology()
                .choose_log_configuration(branch.id)
        })
        .transpose()?;
    let configuration = substitute.as_ref().unwrap_or(&branch.log_configuration);
    let members = configuration.iter_members();
    let nodes = BTreeSet::from_iter(members.map(|member| &member.node));
    let confirmations = FuturesUnordered::new();
    for node in nodes {
        confirmations.push(wait_for_confirmation(environment, node, clock));
    }
    let quorum = confirmations.take(CONFIRMING_NODE_COUNT).count();
    match run_until_timeout(environment, CONFIRMATION_TIMEOUT, quorum).await {
        Some(CONFIRMING_NODE_COUNT) => Ok(()),
        _ => Err(Error::new_unavailable(format!(
            "fewer than two of its log nodes answered and confirmed the time {} within {CONFIRMATION_TIMEOUT:?}",
            clock.received_at
        ))),
    }
}

async fn wait_for_confirmation(
    environment: &impl Environment,
    node: &NodeAddress,
    clock: RequestClock,
) {
    loop {
        if let Ok(node_time) = environment.read_clock(node).await
            && (clock.received_at..=clock.get_current_time(environment) + CLOCK_SKEW_MAX)
                .contains(&node_time)
        {
            return;
        }
        environment.sleep_for(RETRY_DELAY).await;
    }
}
