//! `bunting psql`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use pg_installation::{MajorVersion, find_installation};
use reqwest::Url;
use types::names::{DEFAULT_DATABASE, OWNER_ROLE, ROUTE_PARAMETER};

use super::Service;
use super::psql_arguments::{Database, PsqlArguments, parse_arguments};
use crate::output::Output;

const DEFAULT_PORT: u16 = 5432;

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct PsqlOptions {
    tenant: String,
    #[arg(default_value = api::DEFAULT_BRANCH, allow_hyphen_values = true)]
    branch: String,
    /// Read the branch as of this time, with no restore
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// Read on a replica, which sees every acknowledged commit
    #[arg(long, conflicts_with = "at")]
    replica: bool,
    /// Arguments for psql, such as -c SQL. They come after this command's own options
    #[arg(allow_hyphen_values = true)]
    arguments: Vec<OsString>,
    // Without -h, which is psql's host option: it must not end a script's SQL with exit code 0.
    /// Print help
    #[arg(long, action = clap::ArgAction::Help)]
    help: Option<bool>,
}

/// Replaces this process by psql.
pub async fn open_psql(
    service: &Service,
    mut options: PsqlOptions,
    _: Output,
) -> anyhow::Result<()> {
    // No branch name starts with a hyphen, so this is psql's first option.
    if options.branch.starts_with('-') {
        let argument = std::mem::replace(&mut options.branch, api::DEFAULT_BRANCH.to_owned());
        options.arguments.insert(0, argument.into());
    }
    // psql has no such option, so it may also follow psql's own.
    let argument_count = options.arguments.len();
    options.arguments.retain(|argument| argument != "--replica");
    let is_replica = options.replica || options.arguments.len() < argument_count;
    let mut arguments = parse_arguments(options.arguments)?;
    let build_path = |name| {
        [
            "tenants",
            &options.tenant,
            "branches",
            &options.branch,
            name,
        ]
    };
    let mut branch = match arguments.time.take().or(options.at) {
        Some(_) if is_replica => anyhow::bail!("--at and --replica exclude each other"),
        Some(at) => {
            let (path, query) = (build_path("instant"), api::GetInstant { at });
            let instant: api::BranchInstant = service.query_resource(&path, &query).await?;
            instant.branch
        }
        None => service.get_resource(&build_path("url")).await?,
    };
    if is_replica {
        branch.url.clone_from(&branch.replica_url);
    }
    let mut command = build_psql_command(&branch, arguments)?;
    Err(command.exec()).with_context(|| format!("cannot run {}", command.get_program().display()))
}

/// The branch is in the environment, so it is also the default of a connection string in `--dbname`
/// or in `\connect`.
fn build_psql_command(branch: &api::Branch, arguments: PsqlArguments) -> anyhow::Result<Command> {
    let url = Url::parse(&branch.url)?;
    let host = url.host_str().context("the branch's URL has no host")?;
    let (_, route) = (url.username().split_once('.')).context("the branch's URL has no route")?;
    let role = arguments.user.as_deref().unwrap_or(OWNER_ROLE);
    let role = role.strip_suffix(&format!(".{route}")).unwrap_or(role);
    let mut command = Command::new(find_psql(branch.postgres_major_version.try_into().ok()));
    command
        // These two take precedence over PGHOST.
        .env_remove("PGHOSTADDR")
        .env_remove("PGSERVICE")
        .env("PGHOST", host.trim_matches(['[', ']']))
        .env("PGPORT", url.port().unwrap_or(DEFAULT_PORT).to_string())
        .env("PGUSER", format!("{role}.{route}"))
        .env("PGDATABASE", DEFAULT_DATABASE);
    if role == OWNER_ROLE {
        command.env("PGPASSWORD", url.password().unwrap_or_default());
    }
    if let Some((_, mode)) = url.query_pairs().find(|(name, _)| name == "sslmode")
        && !std::env::var("PGSSLMODE").is_ok_and(|mode| mode.starts_with("verify-"))
    {
        command.env("PGSSLMODE", &*mode);
    }
    let connection_string = match arguments.database {
        Database::ConnectionString(text) => text,
        Database::Name(name) => format_connection_string(&name, route),
    };
    command.args(["--dbname", &connection_string]);
    command.args(arguments.forwarded);
    Ok(command)
}

/// With the route in `options`, `\connect - ROLE` stays on the branch.
fn format_connection_string(database: &str, route: &str) -> String {
    let mut options = std::env::var_os("PGOPTIONS").unwrap_or_default();
    options.push(format!(" -c{ROUTE_PARAMETER}={route}"));
    let [database, options] = [database.as_bytes(), options.as_encoded_bytes()]
        .map(|value| percent_encode(value, NON_ALPHANUMERIC));
    format!("postgresql://?dbname={database}&options={options}")
}

/// Returns `url` with empty values for `PGHOSTADDR` and `PGOPTIONS`, where those are meant for
/// another server.
pub fn override_environment(url: &str) -> anyhow::Result<String> {
    Ok(Url::parse_with_params(url, [("hostaddr", ""), ("options", "")])?.into())
}

/// Prefers that of `version`, then that of the newest installation, then the one in `PATH`.
pub fn find_psql(version: Option<MajorVersion>) -> PathBuf {
    let installation = find_installation(&[], version).or_else(|_| find_installation(&[], None));
    installation.map_or("psql".into(), |found| found.get_program("psql"))
}
