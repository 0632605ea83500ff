//! `bunting tenant import`: streams `pg_dump` into `pg_restore` on a new tenant.
//!
//! Both run on the user's machine, with the user's credentials for the source and the owner role on
//! the tenant. The service never learns the source's address or password.

mod progress;
mod source;

use std::process::Stdio;

use anyhow::{Context, bail, ensure};
use api::ErrorCode;
use reqwest::Method;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

use super::{Service, branches::print_branch, psql::build_client_command};
use crate::output::{Output, escape_controls};
use progress::Progress;
use source::{Source, inspect_source};

const RELAY_BUFFER_BYTES: usize = 256 << 10;

const CREATE_ROLES: &str = "
SELECT format('CREATE ROLE %I NOLOGIN', name) FROM json_array_elements_text(:'roles') name
WHERE name NOT IN (SELECT rolname FROM pg_roles) \\gexec";

/// `FROM CURRENT` keeps the quoting of a list such as `search_path`.
const COPY_SETTING: &str = "
SELECT pg_catalog.format('ALTER DATABASE %I SET %I FROM CURRENT', pg_catalog.current_database(), :'name')
FROM pg_catalog.set_config(:'name', :'value', false) \\gexec";

pub async fn import_tenant(
    service: &Service,
    name: String,
    source_url: &str,
    output: Output,
) -> anyhow::Result<()> {
    let source_url = source_url.trim();
    if !["postgresql://", "postgres://"]
        .iter()
        .any(|scheme| source_url.starts_with(scheme))
    {
        bail!(
            ErrorCode::InvalidValue
                .with_message("--from must be a URL such as postgresql://USER@HOST/DATABASE")
        );
    }
    let source = inspect_source(source_url)
        .await
        .context("cannot read the source")?;
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let request = api::CreateTenant { name: name.clone() };
    let branch: api::Branch = service.call(Method::POST, &["tenants"], &request).await?;
    let mut progress = Progress::new(source.estimated_row_count);
    let result = tokio::select! {
        result = copy_database(source_url, &source, &branch.url, &mut progress) => result,
        _ = interrupt.recv() => Err(anyhow::anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow::anyhow!("terminated")),
    };
    progress.bar.finish_and_clear();
    match result {
        Ok(notes) => notes.iter().for_each(|note| eprintln!("note: {note}")),
        Err(error) => {
            let deletion = service
                .call_without_body::<api::TenantName>(Method::DELETE, &["tenants", &name])
                .await;
            return Err(error.context(match deletion {
                Ok(_) => format!("the import failed, and tenant {name} was deleted again"),
                Err(cause) => {
                    format!("the import failed, and the incomplete tenant {name} remains ({cause})")
                }
            }));
        }
    }
    print_branch(&branch, output)
}

fn build_command(program: &str, url: &str) -> Command {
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

fn spawn_command(command: &mut Command) -> anyhow::Result<tokio::process::Child> {
    command
        .spawn()
        .with_context(|| format!("cannot run {}", command.as_std().get_program().display()))
}

/// Returns the standard output of a program that has succeeded.
fn check_output(output: std::process::Output) -> anyhow::Result<Vec<u8>> {
    ensure!(output.status.success(), "{}", format_failure(&output));
    Ok(output.stdout)
}

fn format_failure(output: &std::process::Output) -> String {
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

async fn run_psql(url: &str, script: &str, variables: &[(&str, &str)]) -> anyhow::Result<Vec<u8>> {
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

/// Returns notes on how the copy differs from the source.
async fn copy_database(
    source_url: &str,
    source: &Source,
    target_url: &str,
    progress: &mut Progress,
) -> anyhow::Result<Vec<String>> {
    let mut notes = Vec::new();
    if !source.roles.is_empty() {
        run_psql(
            target_url,
            CREATE_ROLES,
            &[("roles", &serde_json::to_string(&source.roles)?)],
        )
        .await?;
        let roles = escape_controls(&source.roles.join(", "));
        notes.push(format!(
            "these roles were created without LOGIN or a password: {roles}"
        ));
    }
    copy_objects(source_url, target_url, progress).await?;
    progress.start_step("Copying privileges");
    if let Some(errors) = copy_privileges(source_url, target_url).await? {
        notes.push(format!("some privileges were not copied:\n{errors}"));
    }
    progress.start_step("Analyzing tables");
    run_psql(target_url, "ANALYZE", &[]).await?;
    notes.extend(copy_settings(source, target_url).await);
    if matches!(&*source.character_type, "C" | "POSIX") {
        notes.push("upper(), lower() and ILIKE apply to all Unicode letters here, also in generated columns, and only to ASCII in the source".to_owned());
    }
    if !matches!(source.collation.split('.').next(), Some("C" | "POSIX")) {
        let collation = escape_controls(&source.collation);
        notes.push(format!(
            "text sorts by code point (C.UTF-8) here, and by {collation} in the source"
        ));
    }
    Ok(notes)
}

/// Returns notes on the settings that were not copied.
async fn copy_settings(source: &Source, target_url: &str) -> Vec<String> {
    let mut notes = Vec::new();
    for (name, value) in &source.settings {
        let variables = [("name", name.as_str()), ("value", value.as_str())];
        if let Err(error) = run_psql(target_url, COPY_SETTING, &variables).await {
            notes.push(format!("the setting {name:?} was not copied: {error}"));
        }
    }
    if !source.omitted_settings.is_empty() {
        let names = escape_controls(&source.omitted_settings.join(", "));
        notes.push(format!("these database settings were not copied: {names}"));
    }
    notes
}

fn build_dump_command(url: &str) -> Command {
    let mut command = build_command("pg_dump", url);
    command.args(["--format=custom", "--compress=0", "--encoding=UTF8"]);
    command.args([
        "--no-publications",
        "--no-subscriptions",
        "--no-security-labels",
    ]);
    command
}

/// Copies the schema and the rows from one snapshot, without a temporary file.
async fn copy_objects(
    source_url: &str,
    target_url: &str,
    progress: &mut Progress,
) -> anyhow::Result<()> {
    let mut dump = spawn_command(&mut build_dump_command(source_url))?;
    let options = [
        "--exit-on-error",
        "--no-owner",
        "--no-privileges",
        "--no-tablespaces",
    ];
    let mut restore = spawn_command(build_command("pg_restore", target_url).args(options))?;
    let mut reader = dump.stdout.take().expect("stdout is piped");
    let mut writer = restore.stdin.take().expect("stdin is piped");
    let relay = async move {
        let mut buffer = vec![0; RELAY_BUFFER_BYTES];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            writer.write_all(&buffer[..length]).await?;
            // The archive is not compressed, and holds one line per row.
            progress.add_rows(
                buffer[..length]
                    .iter()
                    .filter(|byte| **byte == b'\n')
                    .count() as u64,
            );
        }
        progress.start_step("Building indexes and constraints");
        std::io::Result::Ok(())
    };
    let (relayed, dumped, restored) =
        tokio::join!(relay, dump.wait_with_output(), restore.wait_with_output());
    // Either program fails once the other has, so the first to fail has the cause.
    let outputs = if relayed.is_ok() {
        [dumped?, restored?]
    } else {
        [restored?, dumped?]
    };
    outputs
        .into_iter()
        .try_for_each(|output| check_output(output).map(drop))?;
    Ok(relayed?)
}

/// Returns the errors of the statements that the owner role may not run, such as a grant on a
/// system function.
async fn copy_privileges(source_url: &str, target_url: &str) -> anyhow::Result<Option<String>> {
    let directory = tempfile::tempdir()?;
    let (archive, list) = (
        directory.path().join("schema.dump"),
        directory.path().join("privileges.list"),
    );
    check_output(
        build_dump_command(source_url)
            .args(["--section=pre-data", "--file"])
            .arg(&archive)
            .output()
            .await?,
    )?;
    let contents = check_output(
        build_command("pg_restore", target_url)
            .arg("--list")
            .arg(&archive)
            .output()
            .await?,
    )?;
    let contents = String::from_utf8_lossy(&contents);
    // An entry is "ID; CATALOG OID TYPE ...".
    let entries = contents
        .lines()
        .filter(|line| line.split(' ').nth(3) == Some("ACL"));
    std::fs::write(&list, entries.collect::<Vec<_>>().join("\n"))?;
    let mut restore = build_command("pg_restore", target_url);
    let output = restore
        .args(["--no-owner", "--use-list"])
        .args([&list, &archive])
        .output()
        .await?;
    Ok((!output.status.success()).then(|| format_failure(&output)))
}
