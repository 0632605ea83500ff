//! `bunting branch`, `bunting restore` and `bunting compute`.

use anyhow::Context;
use reqwest::Method;

use super::{Group, Service, import::signals::Signals};
use crate::output::{Output, format_fields, format_table};

#[derive(clap::Args)]
pub struct BranchName {
    tenant: String,
    branch: String,
}

impl BranchName {
    fn build_path<'a>(&'a self, suffix: &[&'a str]) -> Vec<&'a str> {
        [&["tenants", &self.tenant, "branches", &self.branch], suffix].concat()
    }
}

#[derive(clap::Args)]
pub struct Origin {
    /// The source branch
    #[arg(long, value_name = "BRANCH", default_value = api::DEFAULT_BRANCH)]
    from: String,
    /// Delete the new branch at this time, or after a duration such as "2 hours"
    #[arg(long, value_name = "TIME")]
    expires_at: Option<String>,
}

#[derive(clap::Args)]
pub struct RestoreOptions {
    tenant: String,
    /// A date and a time with an offset or a zone, or a time such as "10 minutes ago"
    #[arg(long, value_name = "TIME")]
    at: String,
    /// The new branch's name [default: restore-TIME]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    origin: Origin,
}

#[derive(clap::Subcommand)]
pub enum BranchCommand {
    /// Create a branch that holds every commit acknowledged on its source
    Create {
        tenant: String,
        name: String,
        #[command(flatten)]
        origin: Origin,
        /// For operators: start at this position of the source's own log
        #[arg(long)]
        lsn: Option<String>,
    },
    /// Show a branch, its restorable instants and its nodes
    Show(BranchName),
    /// Print a branch's URL, or that of a read-only session at a past instant
    Url {
        tenant: String,
        #[arg(default_value = api::DEFAULT_BRANCH)]
        branch: String,
        /// Print the URL whose clients share a few backends, one transaction at a time
        #[arg(long, conflicts_with = "at")]
        pooled: bool,
        /// Print the URL of the read replicas, whose reads see every acknowledged commit
        #[arg(long, conflicts_with_all = ["at", "pooled"])]
        replica: bool,
        /// Read the branch as of this time, with no restore
        #[arg(long, value_name = "TIME")]
        at: Option<String>,
    },
    /// List a tenant's branches
    List {
        tenant: String,
        /// List the deleted branches that can still be recovered
        #[arg(long)]
        deleted: bool,
    },
    /// Delete a branch. Its children stay, and it is recoverable for the retention window
    Delete(BranchName),
    /// Recover a deleted branch
    Undelete {
        #[command(flatten)]
        branch: BranchName,
        /// A new name, for when a live branch has taken the old one
        #[arg(long)]
        name: Option<String>,
    },
    /// Give a branch the name and URL of another, which stays under a new name
    Promote {
        #[command(flatten)]
        branch: BranchName,
        /// The branch whose name and URL it takes
        #[arg(long, value_name = "BRANCH", default_value = api::DEFAULT_BRANCH)]
        replace: String,
        /// Do not advance sequences past the replaced branch's values, such as when it cannot be read
        #[arg(long)]
        skip_sequences: bool,
    },
    /// Replace a branch with a copy of its parent. It keeps its URL and expiry
    Reset {
        #[command(flatten)]
        branch: BranchName,
        /// Copy the parent as of this time
        #[arg(long, value_name = "TIME")]
        at: Option<String>,
        /// Copy this branch instead of the parent
        #[arg(long, value_name = "BRANCH")]
        from: Option<String>,
    },
    /// Take a branch to a later major version of PostgreSQL. It keeps its URL, roles and history
    Upgrade {
        #[command(flatten)]
        branch: BranchName,
        #[arg(long, value_name = "VERSION")]
        postgres_version: types::MajorVersion,
    },
    /// Keep a branch from being deleted, replaced, reset or expired. Removes its expiry
    Protect {
        #[command(flatten)]
        branch: BranchName,
        /// Also refuse writes. Ends the branch's sessions
        #[arg(long)]
        read_only: bool,
    },
    /// Remove a branch's protection, and allow writes
    Unprotect(BranchName),
    /// Set or remove the time at which a branch is deleted
    Expire {
        #[command(flatten)]
        branch: BranchName,
        /// A time, or a duration such as "2 hours"
        #[arg(long, value_name = "TIME", required_unless_present = "never")]
        at: Option<String>,
        /// Keep the branch until it is deleted
        #[arg(long, conflicts_with = "at")]
        never: bool,
    },
}

#[derive(clap::Subcommand)]
pub enum ComputeCommand {
    /// Stop a branch's PostgreSQL and start it again
    Restart {
        #[command(flatten)]
        branch: BranchName,
        /// Kill it instead of shutting it down cleanly
        #[arg(long)]
        kill: bool,
    },
    /// Stop a branch's PostgreSQL until the next connection
    Suspend(BranchName),
    /// Show a branch's size, load, running queries and costliest statements. Starts no compute
    Statistics(BranchName),
    /// Print the end of a branch's PostgreSQL log
    Logs {
        #[command(flatten)]
        branch: BranchName,
        #[command(flatten)]
        query: api::TailQuery,
        /// Keep printing new lines
        #[arg(long, short, conflicts_with = "until")]
        follow: bool,
    },
    /// Move a branch's PostgreSQL to another compute host, with its cache warm
    Move {
        #[command(flatten)]
        branch: BranchName,
        /// The compute host [default: the service chooses another one]
        #[arg(long, value_name = "HOST")]
        to: Option<String>,
    },
}

pub async fn restore_branch(
    service: &Service,
    options: RestoreOptions,
    output: Output,
) -> anyhow::Result<()> {
    let body = api::Restore {
        at: options.at,
        from: Some(options.origin.from.clone()),
        name: options.name,
        expires_at: options.origin.expires_at,
    };
    let source_name = BranchName {
        tenant: options.tenant,
        branch: options.origin.from,
    };
    let path = ["tenants", &source_name.tenant, "restores"];
    let source_path = source_name.build_path(&["url"]);
    let read_source = async {
        // That read of the catalog can take longer than the restore, and `main` never gets a note.
        if source_name.branch == api::DEFAULT_BRANCH {
            return Ok(None);
        }
        // A token of the scope `branches` can restore a source that it cannot read.
        Ok(service.get_resource(&source_path).await.ok())
    };
    let restore = service.call_endpoint(Method::POST, &path, &body);
    let (restored, source) = tokio::try_join!(restore, read_source)?;
    if let Some(note) = source.and_then(|source| describe_branch_point(&source, &restored)) {
        eprintln!("{note}");
    }
    print_branch(&restored, output)
}

/// Returns a note if the restored time is past the last commit that `source` inherited.
fn describe_branch_point(source: &api::Branch, restored: &api::Branch) -> Option<String> {
    let parent = source.parent.as_ref()?;
    // A promoted branch continues its parent, which the promotion has renamed.
    if parent.starts_with(&format!("{}-before-", source.branch)) {
        return None;
    }
    // Times in responses have one width and time zone, so they compare as text.
    (restored.last_inherited_commit >= source.last_inherited_commit).then(|| {
        format!(
            "note: this time is past the branch point of {}, so {} has no commit made on {parent} \
             after that point; to restore {parent}, use --from {parent}",
            source.branch, restored.branch
        )
    })
}

pub async fn run_branch_command(
    service: &Service,
    group: Group<BranchCommand>,
    output: Output,
) -> anyhow::Result<()> {
    match group.command {
        BranchCommand::Create {
            tenant,
            name,
            origin,
            lsn,
        } => {
            let body = api::CreateBranch {
                name,
                from: Some(origin.from),
                expires_at: origin.expires_at,
                lsn,
            };
            print_branch(
                &service
                    .call_endpoint(Method::POST, &["tenants", &tenant, "branches"], &body)
                    .await?,
                output,
            )
        }
        BranchCommand::Show(branch) => print_details(
            &service.get_resource(&branch.build_path(&[])).await?,
            output,
        ),
        BranchCommand::Url {
            tenant,
            branch,
            at,
            pooled,
            replica,
        } => {
            let name = BranchName { tenant, branch };
            let Some(at) = at else {
                let mut branch: api::Branch =
                    service.get_resource(&name.build_path(&["url"])).await?;
                if pooled {
                    branch.url.clone_from(&branch.pooled_url);
                } else if replica {
                    branch.url.clone_from(&branch.replica_url);
                }
                return output.print_result(&branch, || branch.url.clone());
            };
            let instant: api::BranchInstant = service
                .query_resource(&name.build_path(&["instant"]), &api::GetInstant { at })
                .await?;
            output.print_result(&instant, || instant.branch.url.clone())
        }
        BranchCommand::List { tenant, deleted } => {
            let list = service
                .query_resource(
                    &["tenants", &tenant, "branches"],
                    &api::ListBranches { deleted },
                )
                .await?;
            print_branches(&list, output)
        }
        BranchCommand::Delete(name) => {
            let branch: api::Branch = service
                .call_without_body(Method::DELETE, &name.build_path(&[]))
                .await?;
            let BranchName {
                tenant,
                branch: name,
            } = name;
            output.print_result(&branch, || {
                format!("Deleted {name}. To recover it: bunting branch undelete {tenant} {name}")
            })
        }
        BranchCommand::Undelete { branch, name } => {
            let path = branch.build_path(&["undelete"]);
            print_branch(
                &service
                    .call_endpoint(Method::POST, &path, &api::Undelete { name })
                    .await?,
                output,
            )
        }
        BranchCommand::Promote {
            branch,
            replace,
            skip_sequences,
        } => {
            let body = api::Promote {
                replace: Some(replace),
                skip_sequences,
            };
            let promotion: api::Promotion = service
                .call_endpoint(Method::POST, &branch.build_path(&["promote"]), &body)
                .await?;
            output.print_result(&promotion, || {
                let (name, previous) = (&promotion.branch.branch, &promotion.previous.branch);
                format!(
                    "{} is now {name}, at the same URL. The previous {name} is kept as {previous}. Neither expires.{}",
                    branch.branch,
                    format_reset_sequences(&promotion)
                )
            })
        }
        BranchCommand::Reset { branch, at, from } => {
            let (path, body) = (branch.build_path(&["reset"]), api::ResetBranch { at, from });
            let reset: api::Reset = service.call_endpoint(Method::POST, &path, &body).await?;
            output.print_result(&reset, || {
                format!(
                    "{} is now a copy of {}, at the same URL. To recover what it held: bunting branch undelete {} {}",
                    branch.branch,
                    reset.branch.parent.as_deref().unwrap_or_default(),
                    branch.tenant,
                    reset.previous.branch
                )
            })
        }
        BranchCommand::Upgrade {
            branch,
            postgres_version,
        } => {
            let path = branch.build_path(&["upgrade"]);
            let body = api::UpgradeBranch {
                postgres_version: postgres_version.into(),
            };
            let signals = Signals::install_handlers()?;
            eprintln!(
                "Rehearsing on a copy. Sessions then end, and new ones wait for the upgrade."
            );
            let request = async { Ok(service.call_endpoint(Method::POST, &path, &body).await) };
            let reply = signals.run_cancellable(request).await;
            let upgrade: api::Upgrade = reply.context(
                "the upgrade continues in the service, and will end the branch's sessions; `bunting branch show` has its version",
            )??;
            output.print_result(&upgrade, || {
                format!(
                    "{} now runs PostgreSQL {postgres_version}, at the same URL. Its state before the upgrade is the branch {}.",
                    branch.branch, upgrade.previous.branch
                )
            })
        }
        BranchCommand::Protect { branch, read_only } => {
            let (path, body) = (
                branch.build_path(&["protection"]),
                api::Protect { read_only },
            );
            print_branch(
                &service.call_endpoint(Method::PUT, &path, &body).await?,
                output,
            )
        }
        BranchCommand::Unprotect(branch) => {
            let path = branch.build_path(&["protection"]);
            print_branch(
                &service.call_without_body(Method::DELETE, &path).await?,
                output,
            )
        }
        BranchCommand::Expire { branch, at, .. } => {
            let body = api::SetExpiry { expires_at: at };
            print_branch(
                &service
                    .call_endpoint(Method::PUT, &branch.build_path(&["expiry"]), &body)
                    .await?,
                output,
            )
        }
    }
}

fn format_reset_sequences(promotion: &api::Promotion) -> String {
    let previous = &promotion.previous.branch;
    let Some(resets) = &promotion.reset_sequences else {
        return format!("\n{previous} was not checked for dropped or restarted sequences.");
    };
    let format_line = |reset: &api::ResetSequence| {
        let change = match reset.change {
            api::SequenceChange::Dropped => "before it was dropped",
            api::SequenceChange::Restarted => "if it was restarted or set back",
        };
        format!(
            "\nSequence {} in database {} can repeat values that {previous} issued {change} there.",
            reset.sequence, reset.database
        )
    };
    resets.iter().map(format_line).collect()
}

pub async fn run_compute_command(
    service: &Service,
    group: Group<ComputeCommand>,
    output: Output,
) -> anyhow::Result<()> {
    let state: api::ComputeState = match group.command {
        ComputeCommand::Restart { branch, kill } => {
            let path = branch.build_path(&["compute", "restart"]);
            service
                .call_endpoint(Method::POST, &path, &api::RestartCompute { kill })
                .await?
        }
        ComputeCommand::Move { branch, to } => {
            let path = branch.build_path(&["compute", "move"]);
            service
                .call_endpoint(Method::POST, &path, &api::MoveCompute { to })
                .await?
        }
        ComputeCommand::Statistics(branch) => {
            let path = branch.build_path(&["compute", "statistics"]);
            return super::reports::print_statistics(service, &path, output).await;
        }
        ComputeCommand::Logs {
            branch,
            query,
            follow,
        } => {
            let path = branch.build_path(&["compute", "logs"]);
            return super::reports::print_server_log(service, &path, query, follow, output).await;
        }
        ComputeCommand::Suspend(branch) => {
            service
                .call_without_body(Method::POST, &branch.build_path(&["compute", "suspend"]))
                .await?
        }
    };
    output.print_result(&state, || {
        format!(
            "{} is {}",
            state.branch,
            format_compute(state.compute.as_ref())
        )
    })
}

fn format_compute(compute: Option<&api::Compute>) -> String {
    match compute {
        Some(compute) => format!("running on {} with pid {}", compute.host, compute.pid),
        None => "suspended".to_owned(),
    }
}

fn list_fields(branch: &api::Branch) -> Vec<(&'static str, Option<String>)> {
    vec![
        ("Tenant", Some(branch.tenant.clone())),
        ("Branch", Some(branch.branch.clone())),
        ("Parent", branch.parent.clone()),
        (
            "PostgreSQL",
            Some(branch.postgres_major_version.to_string()),
        ),
        ("LSN", Some(branch.lsn.clone())),
        (
            "Last inherited commit",
            branch.last_inherited_commit.clone(),
        ),
        ("Expires", branch.expires_at.clone()),
        (
            "Lost in a recovery",
            (branch.lost_intervals.iter())
                .map(|interval| format!("{} to {}", interval.start, interval.end))
                .reduce(|earlier, later| format!("{earlier}, {later}")),
        ),
        (
            "Protected",
            branch.is_protected.then(|| {
                if branch.is_read_only {
                    "yes, and read-only"
                } else {
                    "yes"
                }
                .to_owned()
            }),
        ),
        ("URL", Some(branch.url.clone())),
    ]
}

pub fn print_branch(branch: &api::Branch, output: Output) -> anyhow::Result<()> {
    output.print_result(branch, || format_fields(list_fields(branch)))
}

fn print_details(details: &api::BranchDetails, output: Output) -> anyhow::Result<()> {
    let mut fields = list_fields(&details.branch);
    fields.extend([
        (
            "Earliest restorable",
            Some(details.earliest_restorable.clone()),
        ),
        ("Latest restorable", Some(details.latest_restorable.clone())),
        (
            "Log nodes",
            Some(if details.is_parked {
                "none (parked until the next connection)".to_owned()
            } else {
                format!(
                    "{} ({} available)",
                    details.log_nodes.join(", "),
                    details.available_log_node_count
                )
            }),
        ),
        ("Page nodes", Some(details.page_nodes.join(", "))),
        (
            "Standby page nodes",
            Some(details.standby_page_nodes.join(", ")).filter(|names| !names.is_empty()),
        ),
        (
            "Compute",
            Some(if details.is_suspension_pending {
                "suspending".to_owned()
            } else {
                format_compute(details.compute.as_ref())
            }),
        ),
    ]);
    output.print_result(details, || format_fields(fields))
}

fn print_branches(list: &api::BranchList, output: Output) -> anyhow::Result<()> {
    let format_optional = |value: &Option<String>| value.clone().unwrap_or_else(|| "-".to_owned());
    let rows = list.branches.iter().map(|branch| {
        [
            branch.branch.clone(),
            format_optional(&branch.parent),
            branch.lsn.clone(),
            branch.created_at.clone(),
            format_optional(&branch.expires_at),
            format_optional(&branch.deleted_at),
        ]
    });
    output.print_result(list, || {
        format_table(
            ["BRANCH", "PARENT", "LSN", "CREATED", "EXPIRES", "DELETED"],
            rows,
        )
    })
}
