//! `bunting tenant` and `bunting verify`.

use std::time::Duration;

use bytesize::ByteSize;
use reqwest::Method;

use super::import::{ImportOptions, import_tenant};
use super::{Group, Service, branches::print_branch};
use crate::output::{Output, format_fields, format_table};

#[derive(clap::Subcommand)]
pub enum TenantCommand {
    /// Create a tenant with the branch main
    Create {
        name: String,
        /// The major version, 15 or 18 [default: the newest that the cluster has]
        #[arg(long, value_name = "VERSION")]
        postgres_version: Option<types::MajorVersion>,
    },
    /// Copy a database into a new tenant or an empty database. Runs pg_dump and pg_restore on this machine
    Import(ImportOptions),
    /// List the tenants
    List,
    /// Show a tenant and its settings
    Show { name: String },
    /// Delete a tenant with all its branches and history. It is recoverable for the retention window
    Delete {
        name: String,
        /// Erase it and free its name now, even if it is already deleted. This cannot be undone
        #[arg(long)]
        purge: bool,
    },
    /// Recover a deleted tenant with its history, URLs and tokens
    Undelete { name: String },
    /// Keep all of a tenant's history from being deleted, for example until a faulty release is replaced
    Hold { name: String },
    /// End a hold, so that history outside the retention window is deleted
    Release { name: String },
    /// Show compute time, log written, current size and stored bytes
    Usage {
        name: String,
        #[command(flatten)]
        query: api::UsageQuery,
    },
    /// List the requests to change a tenant, with the token of each
    Audit {
        name: String,
        #[command(flatten)]
        query: api::TailQuery,
    },
    /// Change a tenant's compute size and limits. 0 restores a default
    Set {
        name: String,
        #[command(flatten)]
        settings: SettingOptions,
    },
    /// Split a tenant's pages over more page nodes, while it runs
    Split {
        name: String,
        /// A power of two, up to 64
        #[arg(long, value_name = "N")]
        shards: u8,
    },
    /// Create an API token that reaches only this tenant
    CreateToken {
        name: String,
        /// What the token may do
        #[arg(long, value_enum, ignore_case = true, default_value_t)]
        scope: api::TokenScope,
        /// With --scope branches: the only branch that it may copy, besides its own
        #[arg(long, value_name = "BRANCH")]
        from: Option<String>,
        /// With --from: the earliest instant that it and its copies can read [default: now]
        #[arg(long, value_name = "TIME", requires = "from")]
        after: Option<String>,
    },
    /// Revoke all of a tenant's API tokens
    RevokeTokens { name: String },
    /// Give the owner a new password on each branch
    RotatePassword { name: String },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct SettingOptions {
    /// PostgreSQL's buffer pool, such as 1GiB
    #[arg(long, value_name = "SIZE")]
    shared_buffers: Option<ByteSize>,
    /// Local disk for cached pages
    #[arg(long, value_name = "SIZE")]
    disk_budget: Option<ByteSize>,
    /// Memory of all of a compute's processes
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// CPU, in thousandths of a core
    #[arg(long, value_name = "N")]
    cpu_millicores: Option<u32>,
    /// Connections to one branch
    #[arg(long, value_name = "N")]
    max_connections: Option<u32>,
    /// Log written per second by one branch
    #[arg(long, value_name = "SIZE")]
    log_rate: Option<ByteSize>,
    /// Pages read per second from the page service
    #[arg(long, value_name = "N")]
    page_read_rate: Option<u64>,
    /// How long an idle compute runs before it is suspended, such as 5m
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    idle_timeout: Option<Duration>,
    /// Release row locks before a commit is durable
    #[arg(long, value_name = "BOOL", value_parser = clap::builder::BoolishValueParser::new())]
    early_lock_release: Option<bool>,
    /// Let the owner create logical replication slots and stream changes, from a compute's next start
    #[arg(long, value_name = "BOOL", value_parser = clap::builder::BoolishValueParser::new())]
    logical_replication: Option<bool>,
    /// The read replicas over which a branch's replica URL spreads its sessions; 0 refuses them [default: 1]
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u32>,
    /// Accept clients and the tenant's tokens only from these addresses or networks. Replaces the list; "any" removes it
    #[arg(long, value_name = "CIDR", num_args = 1..)]
    allow_address: Option<Vec<String>>,
    /// What UNLOGGED means for tables and sequences
    #[arg(long, value_name = "MODE", ignore_case = true)]
    unlogged_tables: Option<api::UnloggedTables>,
    /// What protects reads from a frozen compute host
    #[arg(long, value_name = "MODE", ignore_case = true)]
    read_verification: Option<api::ReadVerification>,
}

impl From<SettingOptions> for api::TenantSettings {
    fn from(options: SettingOptions) -> Self {
        let get_bytes = |size: Option<ByteSize>| size.map(|size| size.0);
        Self {
            shared_buffers_bytes: get_bytes(options.shared_buffers),
            disk_budget_bytes: get_bytes(options.disk_budget),
            memory_limit_bytes: get_bytes(options.memory_limit),
            cpu_limit_millicores: options.cpu_millicores,
            max_connections: options.max_connections,
            log_bytes_per_second: get_bytes(options.log_rate),
            page_reads_per_second: options.page_read_rate,
            idle_timeout_seconds: options
                .idle_timeout
                .map(|timeout| timeout.as_secs_f64().ceil() as u64),
            early_lock_release: options.early_lock_release,
            logical_replication: options.logical_replication,
            replica_count: options.replicas,
            allowed_addresses: options.allow_address,
            unlogged_tables: options.unlogged_tables,
            read_verification: options.read_verification,
        }
    }
}

#[derive(clap::Args)]
pub struct VerifyOptions {
    tenant: String,
    /// Check this branch and its ancestors [default: every branch]
    branch: Option<String>,
}

pub async fn run_tenant_command(
    service: &Service,
    group: Group<TenantCommand>,
    output: Output,
) -> anyhow::Result<()> {
    match group.command {
        TenantCommand::Create {
            name,
            postgres_version,
        } => print_branch(
            &service
                .call_endpoint(
                    Method::POST,
                    &["tenants"],
                    &api::CreateTenant {
                        name,
                        postgres_version: postgres_version.map(u32::from),
                    },
                )
                .await?,
            output,
        ),
        TenantCommand::Import(options) => import_tenant(service, options, output).await,
        TenantCommand::List => {
            let list: api::TenantList = service.get_resource(&["tenants"]).await?;
            let rows = list.tenants.iter().map(|tenant| [tenant.tenant.clone()]);
            output.print_result(&list, || format_table(["TENANT"], rows))
        }
        TenantCommand::Show { name } => {
            print_tenant(&service.get_resource(&["tenants", &name]).await?, output)
        }
        TenantCommand::Delete { name, purge } => {
            let tenant = service
                .delete_tenant(&name, None, api::DeleteTenant { purge })
                .await?;
            output.print_result(&tenant, || {
                if purge {
                    format!("Deleted tenant {name} permanently")
                } else {
                    format!("Deleted tenant {name}. To recover it: bunting tenant undelete {name}")
                }
            })
        }
        TenantCommand::Undelete { name } => {
            let path = ["tenants", &name, "undelete"];
            print_tenant(
                &service.call_without_body(Method::POST, &path).await?,
                output,
            )
        }
        TenantCommand::Hold { name } => {
            super::integrity::set_hold(service, &name, Method::PUT, output).await
        }
        TenantCommand::Release { name } => {
            super::integrity::set_hold(service, &name, Method::DELETE, output).await
        }
        TenantCommand::Usage { name, query } => {
            super::reports::print_usage(service, &name, query, output).await
        }
        TenantCommand::Audit { name, query } => {
            super::reports::print_audit_log(service, &name, query, output).await
        }
        TenantCommand::Set { name, settings } => {
            let body = api::TenantSettings::from(settings);
            let path = ["tenants", &name, "settings"];
            let tenant = service.call_endpoint(Method::PATCH, &path, &body).await?;
            let sizes = [
                body.shared_buffers_bytes,
                body.disk_budget_bytes,
                body.memory_limit_bytes,
            ];
            if sizes.iter().any(Option::is_some)
                || body.max_connections.or(body.cpu_limit_millicores).is_some()
            {
                eprintln!(
                    "note: a running compute takes its new size at its next start: bunting compute restart {name} BRANCH"
                );
            }
            print_tenant(&tenant, output)
        }
        TenantCommand::Split { name, shards } => {
            let body = api::SplitShards {
                shard_count: shards,
            };
            print_tenant(
                &service
                    .call_endpoint(Method::PUT, &["tenants", &name, "shards"], &body)
                    .await?,
                output,
            )
        }
        TenantCommand::CreateToken {
            name,
            scope,
            from,
            after,
        } => {
            let path = ["tenants", &name, "tokens"];
            let body = api::CreateToken { scope, from, after };
            let token: api::TenantToken = service.call_endpoint(Method::POST, &path, &body).await?;
            output.print_result(&token, || token.token.clone())
        }
        TenantCommand::RevokeTokens { name } => {
            let path = ["tenants", &name, "tokens"];
            let tenant: api::TenantName = service.call_without_body(Method::DELETE, &path).await?;
            output.print_result(&tenant, || format!("Revoked the API tokens of {name}"))
        }
        TenantCommand::RotatePassword { name } => {
            let path = ["tenants", &name, "rotate-password"];
            let list: api::BranchList = service.call_without_body(Method::POST, &path).await?;
            let rows = list
                .branches
                .iter()
                .map(|branch| [branch.branch.clone(), branch.url.clone()]);
            output.print_result(&list, || format_table(["BRANCH", "URL"], rows))
        }
    }
}

pub async fn verify_tenant(
    service: &Service,
    options: VerifyOptions,
    output: Output,
) -> anyhow::Result<()> {
    let (path, body) = (
        ["tenants", &options.tenant, "verify"],
        api::Verify {
            branch: options.branch,
        },
    );
    let verification: api::Verification = service.call_endpoint(Method::POST, &path, &body).await?;
    output.print_result(&verification, || {
        let (objects, branches) = (verification.object_count, verification.branch_count);
        format!(
            "No problems in {objects} objects ({}) of {branches} branches",
            ByteSize(verification.byte_count)
        )
    })
}

fn print_tenant(tenant: &api::Tenant, output: Output) -> anyhow::Result<()> {
    let settings = &tenant.settings;
    let format_size = |size: Option<u64>| size.map(|size| ByteSize(size).to_string());
    let fields = [
        ("Tenant", Some(tenant.tenant.clone())),
        ("Created", Some(tenant.created_at.clone())),
        (
            "PostgreSQL",
            Some(tenant.postgres_major_version.to_string()),
        ),
        ("Branches", Some(tenant.branch_count.to_string())),
        ("Page nodes", Some(tenant.page_nodes.join(", "))),
        ("Cleanup", tenant.is_cleanup_held.then(|| "held".to_owned())),
        ("Shared buffers", format_size(settings.shared_buffers_bytes)),
        ("Disk budget", format_size(settings.disk_budget_bytes)),
        ("Memory limit", format_size(settings.memory_limit_bytes)),
        (
            "CPU millicores",
            settings.cpu_limit_millicores.map(|value| value.to_string()),
        ),
        (
            "Max connections",
            settings.max_connections.map(|value| value.to_string()),
        ),
        ("Log rate", format_size(settings.log_bytes_per_second)),
        (
            "Page read rate",
            settings
                .page_reads_per_second
                .map(|value| value.to_string()),
        ),
        (
            "Idle timeout",
            settings
                .idle_timeout_seconds
                .map(|seconds| format!("{seconds}s")),
        ),
        (
            "Early lock release",
            settings.early_lock_release.map(|value| value.to_string()),
        ),
        (
            "Logical replication",
            settings.logical_replication.map(|value| value.to_string()),
        ),
        (
            "Replicas",
            settings.replica_count.map(|count| count.to_string()),
        ),
        (
            "Allowed addresses",
            (settings.allowed_addresses.as_ref())
                .filter(|networks| !networks.is_empty())
                .map(|networks| networks.join(", ")),
        ),
        (
            "Unlogged tables",
            settings
                .unlogged_tables
                .map(|mode| format!("{mode:?}").to_lowercase()),
        ),
        (
            "Read verification",
            settings
                .read_verification
                .map(|mode| format!("{mode:?}").to_lowercase()),
        ),
    ];
    output.print_result(tenant, || format_fields(fields))
}
