//! One template for each major version that a compute host has.

use crate::{Controller, nodes::check_topology};
use control_protocol::{
    ClusterView,
    error::{Error, Result},
    placement::Topology,
};
use futures::future::join_all;
use node::Role;
use rand::seq::IteratorRandom;
use rpc::compute::BuildTemplate;
use std::{sync::Arc, time::Duration};
use types::{MajorVersion, TemplateInfo};

const BUILD_TIMEOUT: Duration = Duration::from_secs(120);
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// How long the first tenant of a version waits for its template.
const WAIT_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub async fn build_missing_templates(controller: Arc<Controller>) {
    loop {
        let mut versions = controller.get_topology().get_postgres_versions();
        versions.retain(|version| get_template(&controller, *version).is_none());
        join_all(versions.into_iter().map(async |version| {
            if let Err(error) = build_template(&controller, version).await {
                tracing::warn!(%error, %version, "cannot build the template yet");
            }
        }))
        .await;
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Returns the template of `requested_version`, by default of the newest version in the cluster.
pub async fn choose_template(
    controller: &Controller,
    requested_version: Option<u32>,
) -> Result<TemplateInfo> {
    let requested = requested_version.map(MajorVersion::try_from).transpose();
    let requested = requested.map_err(|error| Error::new_invalid_value(error.to_string()))?;
    let version =
        check_topology(controller, |topology| choose_version(&topology, requested)).await?;
    let wait_for_template = async {
        loop {
            match get_template(controller, version) {
                Some(template) => return template,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    };
    let result = tokio::time::timeout(WAIT_TIMEOUT, wait_for_template).await;
    result.map_err(|_| {
        Error::new_unavailable(format!(
            "the database template of PostgreSQL {version} is not built yet"
        ))
    })
}

pub fn choose_version(
    topology: &Topology,
    requested: Option<MajorVersion>,
) -> Result<MajorVersion> {
    let versions = topology.get_postgres_versions();
    let newest = versions.last();
    let newest = newest.ok_or_else(|| Error::new_unavailable("no compute host has answered"))?;
    let version = requested.unwrap_or(*newest);
    if !versions.contains(&version) {
        let versions: Vec<_> = versions.iter().map(MajorVersion::to_string).collect();
        return Err(Error::new_invalid_value(format!(
            "no compute host has PostgreSQL {version}; the cluster has {}",
            versions.join(" and ")
        )));
    }
    Ok(version)
}

fn get_template(controller: &Controller, version: MajorVersion) -> Option<TemplateInfo> {
    controller.cluster.lock().templates.get(&version).copied()
}

async fn build_template(controller: &Controller, postgres_version: MajorVersion) -> Result<()> {
    controller.cache_cluster_record(controller.catalog.get_cluster().await?);
    let topology = controller
        .get_topology()
        .restrict_to_version(postgres_version);
    // A random choice keeps one host's broken installation from failing every attempt.
    let host = topology
        .iter_role(Role::ComputeHost)
        .filter(|host| host.is_answering)
        .choose(&mut rand::rng());
    if let (None, Some(host)) = (get_template(controller, postgres_version), host)
        && topology.is_responsible(&controller.node.address.name, 0)
    {
        let (client, request) = (&controller.node.client, BuildTemplate { postgres_version });
        let built = client
            .call_with_timeout(&host.record.node.address, &request, BUILD_TIMEOUT)
            .await?;
        let update = controller.update_cluster(|cluster| {
            cluster.templates.entry(postgres_version).or_insert(built);
        });
        update.await?;
    }
    Ok(())
}
