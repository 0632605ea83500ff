//! Runs PostgreSQL's client programs.

use std::process::Stdio;

use anyhow::{Context, ensure};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::client::psql::build_client_command;
use crate::output::escape_controls;

pub fn build_command(program: &str, url: &str) -> Command {
    let mut command = Command::from(build_client_command(program, url));
    if std::env::var_os("PGCONNECT_TIMEOUT").is_none() {
        command.env("PGCONNECT_TIMEOUT", "60");
    }
    command.arg("--no-password").kill_on_drop(true);
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command
}

pub fn spawn_command(command: &mut Command) -> anyhow::Result<tokio::process::Child> {
    command
        .spawn()
        .with_context(|| format!("cannot run {}", command.as_std().get_program().display()))
}

/// Returns the standard output of a program that has succeeded.
pub fn check_output(output: std::process::Output) -> anyhow::Result<Vec<u8>> {
    ensure!(output.status.success(), "{}", format_failure(&output));
    Ok(output.stdout)
}

pub fn format_failure(output: &std::process::Output) -> String {
    let stderr = String::from_utf8_lossy(&output.stderr);
    let lines: Vec<String> = stderr
        .lines()
        .filter(|line| !line.is_empty())
        .map(|line| escape_controls(line.trim()))
        .collect();
    if lines.is_empty() {
        output.status.to_string()
    } else {
        lines.join("\n")
    }
}

pub async fn run_psql(
    url: &str,
    script: &str,
    variables: &[(&str, &str)],
) -> anyhow::Result<Vec<u8>> {
    let mut command = build_command("psql", url);
    command
        .args(["-XAtq", "--set=ON_ERROR_STOP=1"])
        .env("PGCLIENTENCODING", "UTF8")
        .env_remove("PGTZ")
        .env_remove("PGDATESTYLE");
    let mut child = spawn_command(
        command.args(
            variables
                .iter()
                .map(|(name, value)| format!("--set={name}={value}")),
        ),
    )?;
    // If psql cannot connect, it has exited, and its own message says why.
    let _ = child
        .stdin
        .take()
        .expect("stdin is piped")
        .write_all(script.as_bytes())
        .await;
    check_output(child.wait_with_output().await?)
}

/// Returns the server's message for a rejected statement. A lost connection has none.
pub fn find_server_error(stderr: &str) -> Option<String> {
    let (_, message) = stderr.split_once("ERROR:  ")?;
    message.lines().next().map(escape_controls)
}

/// Runs `script`, and returns the server's message if it rejects a statement. Fails for any other
/// cause, such as a lost connection.
pub async fn try_script(
    url: &str,
    script: &str,
    variables: &[(&str, &str)],
) -> anyhow::Result<Option<String>> {
    match run_psql(url, script, variables).await {
        Ok(_) => Ok(None),
        Err(error) => find_server_error(&error.to_string()).map(Some).ok_or(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failed_connection_is_not_a_rejected_statement() {
        let socket_directory = tempfile::tempdir().unwrap();
        let url = format!(
            "postgresql:///app?host={}",
            socket_directory.path().display()
        );
        let error = try_script(&url, "SELECT 1", &[]).await.unwrap_err();
        assert!(error.to_string().contains(".s.PGSQL."), "{error}");
    }
}
