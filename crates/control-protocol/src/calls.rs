//! Requests that end as soon as their node is found to be down.

use crate::Environment;
use futures::future::{Either, select};
use std::{pin::pin, time::Duration};
use types::NodeAddress;

const DOWN_POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    loop {
        environment.sleep_for(DOWN_POLL_INTERVAL).await;
        if environment.get_topology().is_down(node) {
            // A node that has just come back gets the time that a ping needs to notice.
            environment.sleep_for(DOWN_POLL_INTERVAL * 5).await;
            if environment.get_topology().is_down(node) {
                let message = format!("{} is down", node.name);
                return rpc::ErrorKind::Unavailable.with_message(message);
            }
        }
    }
}
