//! Creation of the tenants and their tables.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::ensure;

use super::session::Session;
use super::{Branch, Context, Ledger};
use crate::record::*;
use crate::service::Service;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

pub(super) struct TenantFactory {
    pub context: Arc<Context>,
    name_prefix: String,
    /// The major versions of PostgreSQL, which the tenants take in turn.
    versions: Vec<String>,
    tenant_count: AtomicUsize,
}

impl TenantFactory {
    pub async fn new(context: &Arc<Context>) -> anyhow::Result<Self> {
        Ok(Self {
            context: context.clone(),
            name_prefix: format!("fault-test-{:06x}", rand::random_range(0..1 << 24)),
            versions: match context.postgres_version {
                Some(version) => vec![version.to_string()],
                None => list_versions(&context.service).await?,
            },
            tenant_count: AtomicUsize::new(0),
        })
    }

    /// Returns the branch `main`, which has a commit.
    pub async fn create_tenant(&self, ledger: Option<Ledger>) -> anyhow::Result<Arc<Branch>> {
        let context = &self.context;
        let (start, name) = (get_time(), context.generate_name(&self.name_prefix));
        let index = self.tenant_count.fetch_add(1, Ordering::Relaxed);
        let version = &self.versions[index % self.versions.len()];
        report_progress(&format!("  create {name} on PostgreSQL {version}"));
        let arguments = ["tenant", "create", &name, "--postgres-version", version];
        let json = context.service.run_command(&arguments).await?;
        let branch = Arc::new(Branch {
            ledger,
            ..Branch::from_json(context, &json)?
        });
        let attempt = || async {
            let session = Session::connect(branch.clone()).await?;
            if session.has_tables().await? {
                Ok(())
            } else {
                session.create_tables().await
            }
        };
        let timeout = ledger.map_or(RECOVERY_TIMEOUT, Ledger::get_scan_timeout);
        retry_until_success("creating the tables", timeout, attempt).await?;
        context.recorder.record_event(Event::Tenant(Tenant {
            branch: branch.id.clone(),
            interval: Interval::end_now(start),
        }));
        branch.commit_with_retries().await?;
        Ok(branch)
    }
}

/// Returns the major versions that the compute hosts have, newest first.
async fn list_versions(service: &Service) -> anyhow::Result<Vec<String>> {
    retry_until_success("listing the versions", RECOVERY_TIMEOUT, || async {
        let list = service.run_command(&["node", "list"]).await?;
        let nodes = list["nodes"].as_array().into_iter().flatten();
        let versions = nodes.filter_map(|node| node["postgres_versions"].as_array());
        let versions: BTreeSet<_> = versions.flatten().filter_map(|it| it.as_u64()).collect();
        ensure!(!versions.is_empty(), "no compute host has answered");
        Ok(versions.iter().rev().map(u64::to_string).collect())
    })
    .await
}
