//! psql scripts, on a compute or on a stock server.

use std::process::Stdio;

use test_cluster::get_postgres_program;
use tokio::{io::AsyncWriteExt, process::Command};

pub const SUPERUSER: &str = "bunting_admin";

/// A server's socket directory, in which the superuser needs no password.
#[derive(Clone)]
pub struct OperatorSocket(pub String);

impl OperatorSocket {
    pub fn for_postmaster(pid: u64) -> Self {
        Self(format!("/proc/{pid}/cwd/operator"))
    }

    pub fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new(get_postgres_program(program));
        command.envs([("PGHOST", &*self.0), ("PGPORT", "5432")]);
        command.envs([("PGUSER", SUPERUSER), ("PGDATABASE", "app")]);
        command.kill_on_drop(true);
        command
    }

    /// Returns the unaligned output. An error or a warning fails the script.
    pub async fn run_script(&self, database: &str, script: &str) -> Result<String, String> {
        let mut command = self.build_command("psql");
        command.args(["-XAtq", "--set=ON_ERROR_STOP=1"]);
        command.env("PGDATABASE", database);
        command.env("PGOPTIONS", "-c client_min_messages=warning");
        let command = command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.stdin(Stdio::piped()).spawn().unwrap();
        let mut input = child.stdin.take().unwrap();
        let write_input = async move { _ = input.write_all(script.as_bytes()).await };
        let output = tokio::join!(write_input, child.wait_with_output())
            .1
            .unwrap();
        if output.status.success() && output.stderr.is_empty() {
            Ok(String::from_utf8_lossy(&output.stdout).into_owned())
        } else {
            Err(format!(
                "in {database}: {}",
                String::from_utf8_lossy(&output.stderr)
            ))
        }
    }
}
