//! Commands that call the REST API. Each makes one call and prints its result.

mod backup;
mod branches;
mod diff;
mod history;
mod import;
mod integrity;
mod nodes;
mod psql;
mod psql_arguments;
mod reports;
mod retention;
mod row_history;
mod tenants;
mod undo;

pub use api_client::Service;
pub use local_cluster::ServiceOptions;
pub use nodes::{NodeCommand, run_node_command};

use crate::output::Output;

/// A command's arguments, and the options that find the service.
#[derive(clap::Args)]
pub struct Call<T: clap::Args> {
    #[command(flatten)]
    arguments: T,
    #[command(flatten)]
    service: ServiceOptions,
}

#[derive(clap::Args)]
pub struct Group<T: clap::Subcommand> {
    #[command(subcommand)]
    command: T,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create, list, configure and delete tenants
    Tenant(Call<Group<tenants::TenantCommand>>),
    /// Create, list, promote and delete branches
    Branch(Call<Group<branches::BranchCommand>>),
    /// Open a past instant as a new branch
    Restore(Call<branches::RestoreOptions>),
    /// List schema changes, truncations, and large deletes and updates, each with the instant before it, or the versions of one row
    History(Call<history::HistoryOptions>),
    /// Reverse some commits, and keep all others
    Undo(Call<undo::UndoOptions>),
    /// Compare two branches, or write a script that puts lost rows back
    Diff(Call<diff::DiffOptions>),
    /// Restart or suspend a branch's PostgreSQL
    Compute(Call<Group<branches::ComputeCommand>>),
    /// Open psql on a branch
    Psql(Call<psql::PsqlOptions>),
    /// Check that a tenant's archive has no gap and that its objects are intact
    Verify(Call<tenants::VerifyOptions>),
    /// Show the periodic check of all stored objects
    Scrub(Call<Group<integrity::ScrubCommand>>),
    /// Rebuild a tenant's layers from its log, after a faulty release. Ends its sessions
    Reingest(Call<integrity::ReingestOptions>),
    /// Show the state of the backup
    Backup(Call<Group<backup::BackupCommand>>),
    /// Show or set how far back a restore reaches
    Retention(Call<Group<retention::RetentionCommand>>),
}

impl<T: clap::Args> Call<T> {
    async fn run_command(
        self,
        output: Output,
        run: impl AsyncFnOnce(&Service, T, Output) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        run(&self.service.connect_service()?, self.arguments, output).await
    }
}

pub async fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Tenant(call) => call.run_command(output, tenants::run_tenant_command).await,
        Command::Branch(call) => call.run_command(output, branches::run_branch_command).await,
        Command::Restore(call) => call.run_command(output, branches::restore_branch).await,
        Command::History(call) => call.run_command(output, history::list_history).await,
        Command::Undo(call) => call.run_command(output, undo::undo_commits).await,
        Command::Diff(call) => call.run_command(output, diff::compare_branches).await,
        Command::Compute(call) => {
            call.run_command(output, branches::run_compute_command)
                .await
        }
        Command::Psql(call) => call.run_command(output, psql::open_psql).await,
        Command::Verify(call) => call.run_command(output, tenants::verify_tenant).await,
        Command::Scrub(call) => call.run_command(output, integrity::run_scrub_command).await,
        Command::Reingest(call) => call.run_command(output, integrity::reingest_tenant).await,
        Command::Backup(call) => call.run_command(output, backup::run_backup_command).await,
        Command::Retention(call) => {
            call.run_command(output, retention::run_retention_command)
                .await
        }
    }
}
