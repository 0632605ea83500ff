//! Leaves a copy of each passed session with its host, and takes the copies back after a restart.

use crate::{route::Route, routing::Router};
use client_handoff::PassedSession;
use futures::future::join_all;
use node::{Node, NodeRecord, Role};
use rpc::{
    ErrorKind,
    encoding::{decode_value, encode_value},
    ingress::GetSessionSocket,
};
use std::{collections::HashSet, path::Path, sync::Arc, time::Duration};
use tokio::{io::AsyncWriteExt, net::UnixStream, time::sleep};
use types::ComputeSpec;

const RETRY_DELAY: Duration = Duration::from_secs(2);

pub async fn send_copy(
    session: &PassedSession,
    socket_path: &Path,
    route: &Route,
    spec: &ComputeSpec,
) -> anyhow::Result<()> {
    // Only the writer's identity is needed, and these lists could exceed a message.
    let mut spec = spec.clone();
    spec.owner_password.0.clear();
    spec.branch.ancestors.clear();
    spec.branch.page_shards.clear();
    let description = encode_value(&(&route.tenant, &route.branch, spec))?;
    let host = UnixStream::connect(socket_path).await?;
    Ok(session.send_copy(&host, &description).await?)
}

/// Returns once every registered host has answered.
pub async fn adopt_sessions(node: Node, router: Arc<Router>) {
    let mut answered_addresses = HashSet::new();
    loop {
        let mut hosts = node.directory.get_recent_nodes(Role::ComputeHost).await;
        hosts.retain(|host| !answered_addresses.contains(&host.node.address));
        if hosts.is_empty() && !answered_addresses.is_empty() {
            return;
        }
        let ask_host = async |host: NodeRecord| {
            // Every host is asked, so the connection must not stay open.
            match node
                .client
                .create_separate_pool(None)
                .call_with_timeout(&host.node.address, &GetSessionSocket, RETRY_DELAY)
                .await
            {
                Ok(Some(path)) => {
                    let router = router.clone();
                    // This fails for a host on another machine.
                    tokio::spawn(async move { watch_sessions(&router, &path).await });
                }
                Err(error) if error.kind == ErrorKind::Unavailable => return None,
                _ => {}
            }
            Some(host.node.address)
        };
        answered_addresses.extend(
            join_all(hosts.into_iter().map(ask_host))
                .await
                .into_iter()
                .flatten(),
        );
        sleep(RETRY_DELAY).await;
    }
}

async fn watch_sessions(router: &Arc<Router>, socket_path: &Path) -> anyhow::Result<()> {
    let mut host = UnixStream::connect(socket_path).await?;
    host.shutdown().await?;
    while let Some((session, description)) = PassedSession::receive_copy(&host).await? {
        let (tenant, branch, spec): (_, _, ComputeSpec) = decode_value(&description)?;
        let router = router.clone();
        metrics::counter!("bunting_proxy_adopted_sessions_total").increment(1);
        tokio::spawn(async move {
            let route = Route::new(tenant, branch);
            tokio::select! {
                () = session.wait_for_exit() => session.end_output(),
                () = router.wait_for_long_pause(&route, &spec) => session.disconnect_client(),
            }
        });
    }
    Ok(())
}
