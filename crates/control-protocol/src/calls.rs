//! Requests that end as soon as their node is found to be down.

use crate::Environment;
use futures::future::{Either, select};
use std::{pin::pin, time::Duration};
use types::NodeAddress;

const DOWN_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Covers the ping that notices a node's return.
const RETURN_TIMEOUT: Duration = Duration::from_millis(600);

/// Sends `request` to `node`, and fails as soon as that node is found to be down.
pub async fn call_while_up<R: rpc::Request>(
    environment: &impl Environment,
    node: &NodeAddress,
    request: &R,
    timeout: Duration,
) -> rpc::Result<R::Response> {
    let call = pin!(environment.send_request(node, request, timeout));
    match select(call, pin!(wait_until_down(environment, node))).await {
        Either::Left((response, _)) => response,
        Either::Right((error, _)) => Err(error),
    }
}

pub async fn wait_until_down(environment: &impl Environment, node: &NodeAddress) -> rpc::Error {
    environment.sleep_for(DOWN_POLL_INTERVAL).await;
    if environment.get_topology().is_down(node) {
        environment.sleep_for(RETURN_TIMEOUT).await;
    }
    while !environment.get_topology().is_down(node) {
        environment.sleep_for(DOWN_POLL_INTERVAL).await;
    }
    rpc::ErrorKind::Unavailable.with_message(format!("{} is down", node.name))
}
