//! `bunting psql`.

use std::ffi::OsString;
use std::os::unix::{ffi::OsStringExt, process::CommandExt};

use anyhow::Context;
use percent_encoding::percent_decode_str;
use reqwest::Url;

use super::Service;
use crate::output::Output;

#[derive(clap::Args)]
pub struct PsqlOptions {
    tenant: String,
    #[arg(default_value = api::DEFAULT_BRANCH, allow_hyphen_values = true)]
    branch: String,
    /// Arguments for psql, such as -c SQL. They come after this command's own options
    #[arg(allow_hyphen_values = true)]
    arguments: Vec<OsString>,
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
    let path = [
        "tenants",
        &options.tenant,
        "branches",
        &options.branch,
        "url",
    ];
    let mut command = build_client_command(
        "psql",
        &service.get_resource::<api::Branch>(&path).await?.url,
    );
    Err(command.args(&options.arguments).exec())
        .with_context(|| format!("cannot run {}", command.get_program().display()))
}

/// Returns a command that runs one of PostgreSQL's client programs on the database at `url`.
pub fn build_client_command(program: &str, url: &str) -> std::process::Command {
    let path = local_cluster::find_postgres_program(None, program);
    let mut command = std::process::Command::new(path.unwrap_or_else(|_| program.into()));
    // Other users can read a command line, but not the environment.
    let mut url = url.to_owned();
    if let Ok(mut parsed) = Url::parse(&url)
        && let Some(password) = parsed.password()
    {
        command.env(
            "PGPASSWORD",
            OsString::from_vec(percent_decode_str(password).collect()),
        );
        let _ = parsed.set_password(None);
        url = parsed.into();
    }
    command.arg(format!("--dbname={url}"));
    command
}
