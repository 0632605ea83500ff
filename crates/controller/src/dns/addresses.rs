//! The order of the proxies in an answer.

use super::tenant_index::{find_branch, find_tenant};
use crate::Controller;
use control_protocol::{ClusterView, assignments::predict_compute_hosts, placement::compute_hash};
use node::Role;
use std::{net::IpAddr, sync::Arc, time::Duration};

/// After this time without the object store, an answer uses the cached record, or none.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns the addresses for `host_name`, best first, or `None` if no proxy with an address is up.
pub async fn resolve_addresses(
    controller: &Arc<Controller>,
    host_name: &str,
    is_ipv6: bool,
) -> Option<Vec<IpAddr>> {
    let find_hosts = async {
        let label = controller.node.host_labels.verify_label(host_name)?;
        let tenant = find_tenant(controller, label, LOOKUP_TIMEOUT).await?;
        let branch = find_branch(controller, &tenant, label)?;
        Some(predict_compute_hosts(
            &controller.get_topology(),
            &tenant,
            branch,
        ))
    };
    let hosts = find_hosts.await.unwrap_or_default();
    let hosts: Vec<_> = hosts
        .iter()
        .filter_map(|host| controller.health.get_status(&host.name))
        .collect();
    let mut proxies: Vec<_> = controller
        .get_topology()
        .iter_role(Role::Proxy)
        .filter(|proxy| proxy.is_answering)
        .filter_map(|proxy| {
            Some((
                proxy.is_draining,
                controller.health.get_status(&proxy.record.node.name)?,
            ))
        })
        .filter(|(_, proxy)| !proxy.condition.public_addresses.is_empty())
        .collect();
    if proxies.is_empty() {
        return None;
    }
    let seed = compute_hash(0, host_name);
    proxies.sort_by_cached_key(|(is_draining, proxy)| {
        let host_index = hosts
            .iter()
            .position(|host| host.condition.machine == proxy.condition.machine);
        (
            *is_draining,
            host_index.unwrap_or(usize::MAX),
            hosts
                .first()
                .is_some_and(|host| host.record.zone != proxy.record.zone),
            compute_hash(seed, &proxy.record.node.name),
        )
    });
    let addresses = proxies
        .into_iter()
        .flat_map(|(_, proxy)| proxy.condition.public_addresses)
        .filter_map(|address| address.parse::<IpAddr>().ok())
        .filter(|address| address.is_ipv6() == is_ipv6);
    Some(
        addresses
            .take(controller.options.dns.dns_address_count.into())
            .collect(),
    )
}
