//! `bunting tenant import`: streams `pg_dump` into `pg_restore` on a new tenant.
//!
//! Both run on the user's machine, with the user's credentials for the source and the owner role on
//! the tenant. The service never learns the source's address or password.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use api::ErrorCode;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use reqwest::Method;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

use super::{Service, branches::print_branch, psql::build_client_command};
use crate::output::{Output, escape_controls};
use types::POSTGRES_MAJOR_VERSION;

const RELAY_BUFFER_BYTES: usize = 256 << 10;
/// Without a terminal, progress is one line in this interval.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(5);

/// The roles are those that privileges and policies name, including an owner that lacks one of its
/// default privileges. The copied settings are those that change the results of queries.
const INSPECT_SOURCE: &str = "
WITH source AS (SELECT oid AS id, * FROM pg_database WHERE datname = current_database()),
copied_settings AS (
  SELECT name, setting FROM pg_settings WHERE source <> 'default' AND name IN (
    'search_path', 'TimeZone', 'DateStyle', 'IntervalStyle', 'extra_float_digits', 'bytea_output',
    'standard_conforming_strings', 'default_text_search_config', 'default_transaction_isolation'))
SELECT json_build_object(
  'major_version', current_setting('server_version_num')::int / 10000,
  'collation', (SELECT coalesce('ICU ' || (to_json(source) ->> 'daticulocale'), datcollate::text) FROM source),
  'character_type', (SELECT datctype FROM source),
  'money_sample', (
    SELECT (-1234.5)::money::text
    WHERE EXISTS (SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype))
       OR EXISTS (SELECT FROM pg_type WHERE typbasetype IN ('money'::regtype, 'money[]'::regtype))),
  'settings', (SELECT coalesce(json_object_agg(name, setting), '{}') FROM copied_settings),
  'omitted_settings', ARRAY(
    SELECT split_part(entry, '=', 1) FROM source JOIN pg_db_role_setting ON setdatabase = id, unnest(setconfig) entry
    WHERE setrole = 0 EXCEPT SELECT name FROM copied_settings ORDER BY 1),
  'estimated_row_count', (
    SELECT coalesce(sum(CASE WHEN reltuples > 0 THEN reltuples::bigint ELSE n_live_tup END), 0)::bigint
    FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid WHERE relkind = 'r'),
  'roles', ARRAY(
    SELECT DISTINCT rolname FROM pg_shdepend JOIN pg_roles r ON r.oid = refobjid
    WHERE deptype IN ('a', 'r') AND rolname !~ '^pg_'
      AND dbid = (SELECT id FROM source)
    UNION
    SELECT pg_get_userbyid(role_id) FROM (
      SELECT oid, relowner, relacl, CASE relkind WHEN 'S' THEN 's' ELSE 'r' END FROM pg_class
      UNION ALL SELECT oid, proowner, proacl, 'f' FROM pg_proc
      UNION ALL SELECT oid, nspowner, nspacl, 'n' FROM pg_namespace
    ) objects (object_id, role_id, acl, kind), unnest(acldefault(kind::\"char\", role_id)) item
    -- System objects have OIDs below 16384, and an item that starts with = is for PUBLIC.
    WHERE object_id >= 16384 AND item::text !~ '^=' AND NOT acl @> item
    ORDER BY 1))";

const CREATE_ROLES: &str = "
SELECT format('CREATE ROLE %I NOLOGIN', name) FROM json_array_elements_text(:'roles') name
WHERE name NOT IN (SELECT rolname FROM pg_roles) \\gexec";

/// `FROM CURRENT` keeps the quoting of a list such as `search_path`.
const COPY_SETTING: &str = "
SELECT pg_catalog.format('ALTER DATABASE %I SET %I FROM CURRENT', pg_catalog.current_database(), :'name')
FROM pg_catalog.set_config(:'name', :'value', false) \\gexec";

/// The value -1234.5 as a tenant formats `money`. A dump holds this type in the source's format.
const MONEY_SAMPLE: &str = "-$1,234.50";

#[derive(Deserialize)]
struct Source {
    major_version: u32,
    collation: String,
    character_type: String,
    /// `None` if no column or domain has the type `money`.
    money_sample: Option<String>,
    settings: BTreeMap<String, String>,
    omitted_settings: Vec<String>,
    estimated_row_count: u64,
    roles: Vec<String>,
}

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

async fn inspect_source(url: &str) -> anyhow::Result<Source> {
    let source: Source = serde_json::from_slice(&run_psql(url, INSPECT_SOURCE, &[]).await?)?;
    let version = source.major_version;
    ensure!(
        version <= POSTGRES_MAJOR_VERSION,
        "it runs PostgreSQL {version}, and a dump of it cannot be loaded into PostgreSQL {POSTGRES_MAJOR_VERSION}"
    );
    check_money_format(source.money_sample.as_deref())?;
    Ok(source)
}

/// A tenant would read "$ 1,50" as 150.00.
fn check_money_format(sample: Option<&str>) -> anyhow::Result<()> {
    let sample = sample.unwrap_or(MONEY_SAMPLE);
    ensure!(
        sample == MONEY_SAMPLE,
        "its lc_monetary formats money as {sample:?}, and a tenant reads {MONEY_SAMPLE:?}; \
         for a currency with two decimal places, add options=-clc_monetary%3DC to the URL's query"
    );
    Ok(())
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

struct Progress {
    bar: ProgressBar,
    /// `None` on a terminal, where the bar is drawn.
    last_line_at: Option<Instant>,
}

impl Progress {
    fn new(estimated_row_count: u64) -> Self {
        let template =
            "Copying rows {wide_bar} {percent:>3}%  {human_pos} of about {human_len}, {eta} left";
        let bar = ProgressBar::new(estimated_row_count)
            .with_style(ProgressStyle::with_template(template).expect("a valid template"));
        bar.enable_steady_tick(Duration::from_millis(200));
        let progress = Self {
            bar,
            last_line_at: (!std::io::stderr().is_terminal()).then(Instant::now),
        };
        progress.print_line(&format!(
            "Copying about {} rows",
            HumanCount(estimated_row_count)
        ));
        progress
    }

    fn print_line(&self, line: &str) {
        if self.last_line_at.is_some() {
            eprintln!("{line}");
        }
    }

    fn add_rows(&mut self, row_count: u64) {
        let position = self.bar.position() + row_count;
        let length = self.bar.length().unwrap_or(0).max(position);
        self.bar.set_length(length);
        self.bar.set_position(position);
        if self
            .last_line_at
            .is_some_and(|time| time.elapsed() >= PROGRESS_LINE_INTERVAL)
        {
            self.last_line_at = Some(Instant::now());
            self.print_line(&format!(
                "Copied {} of about {} rows",
                HumanCount(position),
                HumanCount(length)
            ));
        }
    }

    fn start_step(&self, step: &'static str) {
        self.bar.set_style(
            ProgressStyle::with_template("{spinner} {msg} ({elapsed})").expect("a valid template"),
        );
        self.bar.set_message(step);
        self.print_line(step);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_money_in_another_format() {
        assert!(check_money_format(None).is_ok());
        assert!(check_money_format(Some("-$1,234.50")).is_ok());
        for sample in ["-$ 1.234,50", "-$1.235", "-1.234,50 €"] {
            assert!(check_money_format(Some(sample)).is_err(), "{sample}");
        }
    }
}
