//! The command line, the object store and the internal messages of a local or a remote cluster. For a
//! remote one, the last two need the variables that every node has.

use std::path::Path;

use anyhow::Context;
use clap::{Args, FromArgMatches};
use object_client::{ObjectClient, ObjectStoreOptions};
use rpc::controller::{BranchSelector, GetComputeSpec};
use serde_json::Value;
use tokio::process::Command;
use types::ComputeSpec;

use super::{Database, Kind, System};

/// Runs `binary --json` with `arguments`, after `configure` has aimed it at a cluster.
pub(super) async fn run_json_command(
    binary: &Path,
    arguments: &[&str],
    configure: impl FnOnce(&mut Command) -> &mut Command,
) -> anyhow::Result<Value> {
    let mut command = Command::new(binary);
    let output = crate::run_program(configure(command.arg("--json").args(arguments))).await;
    Ok(serde_json::from_str(
        &output.with_context(|| arguments.join(" "))?,
    )?)
}

impl Database {
    pub(super) fn build_spec_request(&self) -> GetComputeSpec {
        GetComputeSpec {
            client_address: None,
            tenant_name: self.source.clone(),
            branch: BranchSelector::Name(self.name.clone()),
            failed_version: None,
        }
    }
}

impl System {
    pub async fn run_command(&self, arguments: &[&str]) -> anyhow::Result<Value> {
        let Kind::Remote(_, options) = &self.kind else {
            return self.get_bunting()?.run_command(arguments).await;
        };
        let binary = std::env::current_exe()?;
        run_json_command(&binary, arguments, |command| {
            command.envs(options.api.list_variables())
        })
        .await
    }

    pub fn connect_nodes(&self) -> anyhow::Result<rpc::Client> {
        if !self.is_remote() {
            return self.get_bunting()?.connect_nodes();
        }
        let secret = std::env::var("BUNTING_CLUSTER_SECRET").context("BUNTING_CLUSTER_SECRET")?;
        Ok(rpc::Client::new(rpc::Credentials::from_secret(&secret)?))
    }

    pub fn connect_object_store(&self) -> anyhow::Result<ObjectClient> {
        if !self.is_remote() {
            return self.get_bunting()?.connect_object_store();
        }
        let command = ObjectStoreOptions::augment_args(clap::Command::new("bunting"));
        let matches = command
            .try_get_matches_from(["bunting"])
            .context("the BUNTING_S3_* variables")?;
        Ok(ObjectClient::new(&ObjectStoreOptions::from_arg_matches(
            &matches,
        )?)?)
    }

    /// Wakes the branch, as a connection would.
    pub async fn get_spec(&self, database: &Database) -> anyhow::Result<ComputeSpec> {
        if !self.is_remote() {
            return self.get_bunting()?.get_spec(database).await;
        }
        let nodes = node::NodeDirectory::new(self.connect_object_store()?, self.connect_nodes()?);
        let spec = nodes
            .call_controller(&database.build_spec_request())
            .await?;
        crate::connect_client(&database.url).await?;
        Ok(spec)
    }
}
