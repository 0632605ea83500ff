//! The service as a user reaches it: through the `bunting` command.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;

use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Service {
    pub binary: PathBuf,
    /// The local cluster. Without one, commands use `BUNTING_API_URL` and `BUNTING_API_TOKEN`.
    pub data_directory: Option<PathBuf>,
    pub environment: BTreeMap<String, String>,
}

/// A command that failed, or whose result is unknown.
#[derive(Debug)]
pub struct CommandError {
    pub exit_code: Option<i32>,
    /// The `error` object of the output.
    pub body: Value,
    description: String,
}

impl CommandError {
    pub fn has_code(&self, code: &str) -> bool {
        self.body["code"] == code
    }
}

impl std::fmt::Display for CommandError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.description)
    }
}

impl std::error::Error for CommandError {}

impl Service {
    pub fn with_variables(&self, variables: &[(&str, &str)]) -> Self {
        let mut service = self.clone();
        for &(name, value) in variables {
            service.environment.insert(name.into(), value.into());
        }
        service
    }

    /// Repeats a command until it succeeds. Returns `None` for `not_found`, which is also the
    /// response after a failed attempt that took effect.
    pub async fn repeat_command(&self, arguments: &[&str]) -> anyhow::Result<Option<Value>> {
        retry_until_success("a command", 2 * RECOVERY_TIMEOUT, || async {
            match self.run_command(arguments).await {
                Err(error) if error.has_code("not_found") => Ok(None),
                result => Ok(Some(result?)),
            }
        })
        .await
    }

    /// Runs `bunting --json ARGUMENTS`, and returns its output.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<Value, CommandError> {
        let mut command = tokio::process::Command::new(&self.binary);
        command
            .arg("--json")
            .args(arguments)
            .envs(&self.environment);
        if let Some(directory) = &self.data_directory {
            command.env_remove("BUNTING_API_URL");
            command.env_remove("BUNTING_API_TOKEN");
            command.env("BUNTING_DATA_DIR", directory);
        }
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
        let build_error = |exit_code, body, detail: &str| CommandError {
            exit_code,
            body,
            description: format!("`bunting {}`: {}", arguments.join(" "), detail.trim()),
        };
        let output = tokio::time::timeout(COMMAND_TIMEOUT, output).await;
        let output = output.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let output = output.map_err(|error| build_error(None, Value::Null, &error.to_string()))?;
        match serde_json::from_slice::<Value>(&output.stdout) {
            Ok(json) if output.status.success() => Ok(json),
            result => {
                let body = result.map_or(Value::Null, |json| json["error"].clone());
                let detail = [output.stdout, output.stderr].concat();
                let detail = String::from_utf8_lossy(&detail);
                Err(build_error(output.status.code(), body, &detail))
            }
        }
    }
}
