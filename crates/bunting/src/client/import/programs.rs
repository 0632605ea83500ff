//! Runs PostgreSQL's client programs.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::LazyLock;

use anyhow::{Context, ensure};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

use super::connection_url::add_connection_url;
use crate::client::psql::find_psql;
use crate::output::escape_controls;

/// Returns the directory of a `pg_dump` and `pg_restore` with one of `versions`; it is empty for
/// `PATH`. They read no newer server, and their output loads into no older one.
pub fn find_dump_directory(versions: RangeInclusive<u32>) -> anyhow::Result<PathBuf> {
    let installations = pg_installation::open_installations(&[], Ok).unwrap_or_default();
    let directories = installations
        .into_values()
        .map(|found| found.program_directory);
    let candidates = directories.chain([PathBuf::new()]).filter_map(|directory| {
        let version = pg_installation::read_major_version(&directory.join("pg_dump")).ok()?;
        versions.contains(&version).then_some((version, directory))
    });
    // A later major version may predate the source's minor version.
    let oldest = candidates.min_by_key(|(version, _)| *version);
    let (first, last) = versions.into_inner();
    oldest.map(|(_, directory)| directory).with_context(|| {
        format!("this import needs pg_dump and pg_restore of a version from {first} to {last}; put them in PATH")
    })
}

pub fn build_command(program: &Path, url: &str) -> anyhow::Result<Command> {
    let mut command = Command::new(program);
    add_connection_url(&mut command, url)?;
    if std::env::var_os("PGCONNECT_TIMEOUT").is_none() {
        command.env("PGCONNECT_TIMEOUT", "60");
    }
    command.arg("--no-password").kill_on_drop(true);
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    Ok(command)
}

pub fn spawn_command(command: &mut Command) -> anyhow::Result<Child> {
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

pub fn build_psql_command(url: &str) -> anyhow::Result<Command> {
    static PSQL: LazyLock<PathBuf> = LazyLock::new(|| find_psql(None));
    let mut command = build_command(&PSQL, url)?;
    command
        .args(["-XAtq", "--set=ON_ERROR_STOP=1"])
        .env_remove("PGTZ")
        .env_remove("PGDATESTYLE");
    Ok(command)
}

/// psql exits when its standard input is closed, or at the first error.
async fn start_psql(url: &str, script: &str, variables: &[(&str, &str)]) -> anyhow::Result<Child> {
    let mut child = spawn_command(&mut build_psql_command(url)?)?;
    send_script(&mut child, script, variables).await;
    Ok(child)
}

pub async fn send_script(child: &mut Child, script: &str, variables: &[(&str, &str)]) {
    // A value can exceed the kernel's limit of 128 KiB for an argument.
    let mut input = String::new();
    for (name, value) in variables {
        let value = value
            .replace('\\', r"\\")
            .replace('\'', "''")
            .replace('\n', r"\n");
        input += &format!("\\set {name} '{value}'\n");
    }
    input += script;
    let stdin = child.stdin.as_mut().expect("stdin is piped");
    // If psql cannot connect, it has exited, and its own message says why.
    let _ = stdin.write_all(input.as_bytes()).await;
}

/// Returns the text of an SQL array.
pub fn format_array(ids: impl Iterator<Item = u32>) -> String {
    format!(
        "{{{}}}",
        Vec::from_iter(ids.map(|id| id.to_string())).join(",")
    )
}

pub async fn run_psql(
    url: &str,
    script: &str,
    variables: &[(&str, &str)],
) -> anyhow::Result<Vec<u8>> {
    let child = start_psql(url, script, variables).await?;
    check_output(child.wait_with_output().await?)
}

/// Returns the lines that `script` prints, with control characters escaped.
pub async fn query_lines(
    url: &str,
    script: &str,
    variables: &[(&str, &str)],
) -> anyhow::Result<Vec<String>> {
    let output = run_psql(url, script, variables).await?;
    Ok(String::from_utf8_lossy(&output)
        .lines()
        .map(escape_controls)
        .collect())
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
