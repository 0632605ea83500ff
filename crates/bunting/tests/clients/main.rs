//! Real clients, through a branch's URL as the command line prints it.
//! `scripts/install-test-clients` installs the drivers into `.cache`.

mod drivers;
mod migrations;
mod pooled_sessions;
mod pooled_url;
mod pooler;
mod programs;
mod psql_command;
mod routes;

use std::process::Stdio;

use tokio::process::Command;

/// Returns the trimmed standard output of a command that must succeed.
async fn run_command(command: &mut Command) -> String {
    let output = command
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output()
        .await;
    let output = output.unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?}: {stdout}{stderr}");
    stdout.trim().to_owned()
}
