//! Waiting until nodes serve.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use object_client::ObjectClient;

use crate::{LocalCluster, NodeConfiguration, Role};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_TAIL_LINE_COUNT: usize = 5;

/// Polls nodes that are starting, and fails as soon as one that has been spawned exits.
pub(crate) struct Waiter<'a> {
    cluster: &'a LocalCluster,
    started_nodes: &'a [NodeConfiguration],
    http: reqwest::Client,
    objects: ObjectClient,
    store_identity: tokio::sync::OnceCell<()>,
    deadline: Instant,
}

impl<'a> Waiter<'a> {
    pub fn new(
        cluster: &'a LocalCluster,
        started_nodes: &'a [NodeConfiguration],
    ) -> anyhow::Result<Self> {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        // A controller's API may have a certificate for a name other than the loopback address.
        let http = http.tls_danger_accept_invalid_certs(true);
        Ok(Self {
            cluster,
            started_nodes,
            http: http.timeout(PROBE_TIMEOUT).build()?,
            objects: ObjectClient::new(&cluster.get_object_store_options())?,
            store_identity: Default::default(),
            deadline: Instant::now() + START_TIMEOUT,
        })
    }

    /// One node can start while others are down; a whole cluster must be able to create tenants.
    pub async fn wait_for_node(
        &self,
        node: &NodeConfiguration,
        is_whole_cluster: bool,
    ) -> anyhow::Result<()> {
        let health_url = format!("http://{}/health", node.get_metrics_address());
        self.poll_nodes(&[node], || self.probe_url(&health_url))
            .await?;
        if !is_whole_cluster || node.role.is_store() {
            return Ok(());
        }
        if node.role == Role::Controller {
            let url = format!("{}/v1/health", self.cluster.format_api_url(node));
            let others = self
                .started_nodes
                .iter()
                .filter(|other| other.name != node.name);
            let nodes: Vec<_> = [node].into_iter().chain(others).collect();
            return self.poll_nodes(&nodes, || self.probe_url(&url)).await;
        }
        let key = format!("nodes/{}", node.name);
        let probe_registration = || async {
            let objects = self.objects.with_timeout(PROBE_TIMEOUT);
            let record = objects.head_object(&key).await?;
            if record.is_none() {
                let create = || node::create_store_identity(&objects);
                self.store_identity.get_or_try_init(create).await?;
            }
            record.map(drop).context("it has not registered")
        };
        self.poll_nodes(&[node], probe_registration).await
    }

    async fn probe_url(&self, url: &str) -> anyhow::Result<()> {
        let response = self.http.get(url).send().await?;
        let status = response.status();
        ensure!(
            status.is_success(),
            "{url}: {status}: {}",
            response.text().await?.trim()
        );
        Ok(())
    }

    /// `nodes` starts with the node that `probe` asks, followed by those it depends on.
    async fn poll_nodes<F>(
        &self,
        nodes: &[&NodeConfiguration],
        probe: impl Fn() -> F,
    ) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<()>>,
    {
        let read_log = |name| self.cluster.read_log_tail(name, LOG_TAIL_LINE_COUNT);
        loop {
            let result = probe().await;
            for NodeConfiguration { name, .. } in nodes {
                let is_running = self.cluster.find_process(name).is_some();
                ensure!(
                    is_running,
                    "{name} exited while starting:\n{}",
                    read_log(name)
                );
            }
            let name = &nodes[0].name;
            match result {
                Ok(()) => return Ok(()),
                Err(_) if Instant::now() < self.deadline => tokio::time::sleep(POLL_INTERVAL).await,
                Err(error) => bail!(
                    "{name} is not ready after {START_TIMEOUT:?}: {error:#}\n{}",
                    read_log(name)
                ),
            }
        }
    }
}
