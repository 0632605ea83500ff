//! pg_recvlogical beside a load, and its lag.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use api_client::Method;
use jiff::Timestamp;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdout};
use tokio::sync::watch;

use super::pgbench::build_client_command;
use crate::systems::{Database, System};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) async fn enable_decoding(system: &System, tenant: &str) -> anyhow::Result<()> {
    let settings = serde_json::json!({ "logical_replication": true });
    let path = ["tenants", tenant, "settings"];
    system.call_api(Method::PATCH, &path, &settings).await?;
    let path = ["tenants", tenant, "branches", "main", "compute", "restart"];
    let options = serde_json::json!({});
    system
        .call_api(Method::POST, &path, &options)
        .await
        .map(drop)
}

pub(super) struct Consumer {
    _process: Child,
    /// For each commit, from its timestamp until it was read.
    lags: Arc<watch::Sender<Vec<Duration>>>,
}

impl Consumer {
    /// Creates a slot, which stays until the cluster is removed.
    pub async fn start(system: &System, database: &Database) -> anyhow::Result<Self> {
        let slot = format!("--slot=bench_{}", rand::random::<u32>());
        let build_command = || {
            let mut command = build_client_command(system, "pg_recvlogical", database)?;
            command.args(["--dbname=", &slot]);
            anyhow::Ok(command)
        };
        crate::run_program(build_command()?.arg("--create-slot")).await?;
        let mut process = build_command()?
            .args(["--start", "--no-loop", "--file=-"])
            .args(["--option=include-timestamp", "--option=skip-empty-xacts"])
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let lags = Arc::new(watch::Sender::new(Vec::new()));
        let output = process.stdout.take().context("stdout is piped")?;
        tokio::spawn(read_commits(output, lags.clone()));
        Ok(Self {
            _process: process,
            lags,
        })
    }

    /// Fails unless exactly `commit_count` commits arrive.
    pub async fn collect_lags(self, commit_count: usize) -> anyhow::Result<Vec<Duration>> {
        let mut lags = self.lags.subscribe();
        let catch_up = lags.wait_for(|lags| lags.len() >= commit_count);
        drop(tokio::time::timeout(CATCH_UP_TIMEOUT, catch_up).await);
        let lags = self.lags.send_replace(Vec::new());
        ensure!(
            lags.len() == commit_count,
            "the consumer has {} of {commit_count} commits",
            lags.len()
        );
        Ok(lags)
    }
}

async fn read_commits(
    output: ChildStdout,
    lags: Arc<watch::Sender<Vec<Duration>>>,
) -> anyhow::Result<()> {
    let mut lines = BufReader::with_capacity(1 << 20, output).lines();
    while let Some(line) = lines.next_line().await? {
        if let Some((_, time)) = line
            .strip_prefix("COMMIT")
            .and_then(|it| it.split_once("(at "))
        {
            let lag = Timestamp::now().duration_since(time.trim_end_matches(')').parse()?);
            lags.send_modify(|lags| lags.push(lag.unsigned_abs()));
        }
    }
    Ok(())
}
