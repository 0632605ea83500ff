//! The authoritative DNS zone in which a branch's name resolves to the proxy beside its compute.
//!
//! Invariants: any proxy serves any branch, so a stale answer costs only time. A query changes no
//! record and starts no compute. Every name in the zone has addresses, whether or not it is a branch's.

mod addresses;
mod tenant_index;
mod zone;

pub use tenant_index::{TenantIndex, find_tenant_name, resolve_host_name};

use crate::Controller;
use anyhow::Context;
use hickory_server::{Server, proto::rr::Name};
use std::{net::SocketAddr, sync::Arc, time::Duration};

const TCP_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const TCP_QUEUED_RESPONSES_MAX: usize = 32;

#[derive(Clone, Debug, clap::Args)]
pub struct DnsOptions {
    /// Give each branch's URL its own host name under DOMAIN, with the proxies' PORT. It is off because
    /// DOMAIN must be delegated to --dns-listen; turn it on for several machines (journal/branch-dns.md)
    #[arg(long, env = "BUNTING_BRANCH_DOMAIN", value_name = "DOMAIN:PORT", value_parser = parse_domain)]
    branch_domain: Option<BranchDomain>,
    /// The IP:PORT on which to serve the zone of --branch-domain, over UDP and TCP
    #[arg(long, env = "BUNTING_DNS_LISTEN", requires_all = ["branch_domain", "name_servers"])]
    dns_listen: Option<SocketAddr>,
    /// The host names, outside --branch-domain, to which the parent zone delegates it
    #[arg(long = "name-server", env = "BUNTING_NAME_SERVER", value_delimiter = ',', value_parser = parse_dns_name)]
    name_servers: Vec<Name>,
    /// How many proxies a DNS answer lists. Use 1 if the clients' resolvers reorder addresses
    #[arg(long, env = "BUNTING_DNS_ADDRESS_COUNT", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=8))]
    dns_address_count: u8,
}

#[derive(Clone, Debug)]
struct BranchDomain {
    origin: Name,
    port: u16,
}

fn parse_dns_name(text: &str) -> anyhow::Result<Name> {
    let mut name = Name::from_utf8(text.trim())?.to_lowercase();
    anyhow::ensure!(
        name.num_labels() > 0 && !name.is_wildcard(),
        "expected a domain name without '*'"
    );
    name.set_fqdn(true);
    Ok(name)
}

fn parse_domain(text: &str) -> anyhow::Result<BranchDomain> {
    let (domain, port) = text.rsplit_once(':').context("expected DOMAIN:PORT")?;
    Ok(BranchDomain {
        origin: parse_dns_name(domain)?,
        port: port.trim().parse()?,
    })
}

/// Returns the HOST:PORT for a branch's URL, or `None` without `--branch-domain`.
pub fn issue_address(
    controller: &Controller,
    tenant_name: &str,
    branch_name: &str,
) -> Option<String> {
    let BranchDomain { origin, port } = controller.options.dns.branch_domain.as_ref()?;
    let label = controller
        .node
        .host_labels
        .derive_label(tenant_name, branch_name);
    controller
        .tenant_index
        .insert_tenant(label.tenant_hash, tenant_name);
    Some(format!(
        "{label}.{}:{port}",
        origin.to_ascii().trim_end_matches('.')
    ))
}

/// Returns once this controller derives the host names that the others do, or at shutdown.
pub async fn wait_for_label_key(controller: &Controller) {
    let node = &controller.node;
    if controller.options.dns.branch_domain.is_some() {
        node.shutdown
            .run_until_cancelled(node.host_labels.wait_until_loaded())
            .await;
    }
}

/// Returns at shutdown, or at once without `--dns-listen`.
pub async fn serve_zone(controller: Arc<Controller>) -> anyhow::Result<()> {
    let options = &controller.options.dns;
    let (Some(address), Some(domain)) = (options.dns_listen, &options.branch_domain) else {
        return Ok(());
    };
    wait_for_label_key(&controller).await;
    let mut server = Server::new(zone::Zone {
        origin: domain.origin.clone(),
        controller: controller.clone(),
    });
    let socket = tokio::net::UdpSocket::bind(address).await;
    server.register_socket(socket.with_context(|| format!("cannot listen on {address}"))?);
    server.register_listener(
        node::bind_listener(address)?,
        TCP_IDLE_TIMEOUT,
        TCP_QUEUED_RESPONSES_MAX,
    );
    let shutdown = &controller.node.shutdown;
    shutdown
        .run_until_cancelled(server.block_until_done())
        .await
        .transpose()?;
    Ok(())
}
