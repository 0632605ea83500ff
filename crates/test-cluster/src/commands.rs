//! Calls of the command line.

use std::process::Stdio;

use serde_json::Value;
use tokio::process::Command;

use crate::{Client, TestCluster};

/// A command that exited with an error.
#[derive(Clone, Debug)]
pub struct CommandFailure {
    pub exit_code: Option<i32>,
    /// The `error` object of the output.
    pub error: Value,
    pub stderr: String,
}

impl CommandFailure {
    pub fn get_code(&self) -> &str {
        self.error["code"].as_str().unwrap_or_default()
    }

    pub fn get_message(&self) -> &str {
        self.error["message"].as_str().unwrap_or_default()
    }
}

/// A branch object.
#[derive(Clone, Debug)]
pub struct Branch {
    pub tenant: String,
    pub name: String,
    pub url: String,
    /// The whole object.
    pub json: Value,
}

impl From<Value> for Branch {
    fn from(json: Value) -> Self {
        let get_field = |name: &str| match json[name].as_str() {
            Some(text) => text.to_owned(),
            None => panic!("no field {name} in {json}"),
        };
        Self {
            tenant: get_field("tenant"),
            name: get_field("branch"),
            url: get_field("url"),
            json,
        }
    }
}

impl Branch {
    /// Returns the owner's password.
    pub fn get_password(&self) -> String {
        let url = reqwest::Url::parse(&self.url).unwrap();
        url.password().unwrap().to_owned()
    }

    /// Returns the branch's URL with another role and password.
    pub fn format_role_url(&self, role: &str, password: &str) -> String {
        let (_, address) = self.url.split_once('@').unwrap();
        let Self { tenant, name, .. } = self;
        format!("postgresql://{role}.{tenant}.{name}:{password}@{address}")
    }

    /// Connects once, with no retry.
    pub async fn connect_client(&self) -> Client {
        crate::connect_client(&self.url).await
    }

    /// Connects with retries, for use after a fault.
    pub async fn wait_for_connection(&self) -> Client {
        let condition = format!("{}/{} accepts a connection", self.tenant, self.name);
        crate::wait_for_value(&condition, crate::WAIT_TIMEOUT, async || {
            let result = crate::try_connect(&self.url).await;
            result
                .inspect_err(|error| eprintln!("cannot connect yet: {error:?}"))
                .ok()
        })
        .await
    }
}

impl TestCluster {
    /// Returns a `bunting` command that is aimed at this cluster.
    pub fn build_command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .env_remove("BUNTING_API_URL")
            .env_remove("BUNTING_API_TOKEN")
            .env("BUNTING_DATA_DIR", self.get_data_directory())
            .envs(&self.builder.environment)
            .current_dir(self.get_scratch_directory())
            .stdin(Stdio::null())
            .kill_on_drop(true);
        command
    }

    /// Runs `bunting --json ARGUMENTS`, and returns its output.
    pub async fn run_command(&self, arguments: &[&str]) -> Value {
        match self.try_run(arguments).await {
            Ok(output) => output,
            Err(failure) => panic!(
                "bunting {arguments:?}: {}\n{failure:?}",
                failure.get_message()
            ),
        }
    }

    /// Runs a command that must fail.
    pub async fn expect_failure(&self, arguments: &[&str]) -> CommandFailure {
        match self.try_run(arguments).await {
            Ok(output) => panic!("bunting {arguments:?} succeeded: {output}"),
            Err(failure) => failure,
        }
    }

    pub async fn try_run(&self, arguments: &[&str]) -> Result<Value, CommandFailure> {
        run_json_command(self.build_command().arg("--json").args(arguments)).await
    }

    /// Runs `bunting up --detach`, which creates the cluster or starts its dead nodes.
    pub async fn start_all_nodes(&self) {
        if let Err(failure) = self.try_start_all_nodes().await {
            panic!("bunting up: {}\n{}", failure.get_message(), failure.stderr);
        }
    }

    pub async fn try_start_all_nodes(&self) -> Result<Value, CommandFailure> {
        let base_port = self.get_base_port().to_string();
        let mut arguments = vec!["up", "--detach", "--base-port", &base_port];
        arguments.extend(self.builder.arguments.iter().map(String::as_str));
        self.try_run(&arguments).await
    }

    /// Creates a tenant, and returns its branch `main`.
    pub async fn create_tenant(&self, name: &str) -> Branch {
        self.run_command(&["tenant", "create", name]).await.into()
    }

    pub async fn create_branch(&self, parent: &Branch, name: &str) -> Branch {
        let arguments = [
            "branch",
            "create",
            &parent.tenant,
            name,
            "--from",
            &parent.name,
        ];
        self.run_command(&arguments).await.into()
    }

    /// Restores `source` as of `time` to a branch with a generated name.
    pub async fn restore_branch(&self, source: &Branch, time: impl ToString) -> Branch {
        let time = time.to_string();
        let result = self.try_restore_branch(source, &time).await;
        result.unwrap_or_else(|failure| panic!("restore of {} at {time}: {failure:?}", source.name))
    }

    pub async fn try_restore_branch(
        &self,
        source: &Branch,
        time: impl ToString,
    ) -> Result<Branch, CommandFailure> {
        let time = time.to_string();
        let arguments = [
            "restore",
            &source.tenant,
            "--from",
            &source.name,
            "--at",
            &time,
        ];
        self.try_run(&arguments).await.map(Branch::from)
    }

    /// Returns the output of `branch show`.
    pub async fn show_branch(&self, branch: &Branch) -> Value {
        self.run_command(&["branch", "show", &branch.tenant, &branch.name])
            .await
    }

    /// Like `show_branch`, for a branch whose compute runs. The output omits the compute while its
    /// host misses pings, as on a saturated machine.
    pub async fn show_running_branch(&self, branch: &Branch) -> Value {
        let show =
            async || Some(self.show_branch(branch).await).filter(|it| !it["compute"].is_null());
        crate::wait_for_value("the compute is shown", crate::WAIT_TIMEOUT, show).await
    }

    /// Makes `UNLOGGED` take effect in the tenant of `branch`.
    pub async fn make_unlogged_ephemeral(&self, branch: &Branch) {
        self.run_command(&[
            "tenant",
            "set",
            &branch.tenant,
            "--unlogged-tables=ephemeral",
        ])
        .await;
    }

    pub async fn suspend_compute(&self, branch: &Branch) {
        self.run_command(&["compute", "suspend", &branch.tenant, &branch.name])
            .await;
    }
}

pub(crate) async fn run_json_command(command: &mut Command) -> Result<Value, CommandFailure> {
    let output = command.output().await.unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    let mut json: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|error| {
        let stdout = String::from_utf8_lossy(&output.stdout);
        panic!(
            "{command:?} printed no JSON object ({error}): {}\n{stdout}\n{stderr}",
            output.status
        )
    });
    if output.status.success() {
        Ok(json)
    } else {
        Err(CommandFailure {
            exit_code: output.status.code(),
            error: json["error"].take(),
            stderr,
        })
    }
}
