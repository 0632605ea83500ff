//! `bunting psql`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;

use anyhow::Context;
use reqwest::Url;

use super::Service;
use crate::output::Output;

#[derive(clap::Args)]
pub struct PsqlOptions {
    tenant: String,
    #[arg(default_value = api::DEFAULT_BRANCH)]
    branch: String,
    /// Run this command and exit
    #[arg(short = 'c', long = "command", value_name = "SQL")]
    commands: Vec<OsString>,
    /// Further arguments for psql
    #[arg(last = true)]
    arguments: Vec<OsString>,
}

/// Replaces this process by psql.
pub async fn open_psql(service: &Service, options: PsqlOptions, _: Output) -> anyhow::Result<()> {
    let path = [
        "tenants",
        &options.tenant,
        "branches",
        &options.branch,
        "url",
    ];
    let mut url = Url::parse(&service.get::<api::Branch>(&path).await?.url)?;
    // Other users can read a command line, but not the environment.
    let password = url.password().unwrap_or_default().to_owned();
    let _ = url.set_password(None);
    let program =
        local_cluster::find_postgres_program(None, "psql").unwrap_or_else(|_| "psql".into());
    let mut command = std::process::Command::new(&program);
    command
        .env("PGPASSWORD", password)
        .arg(format!("--dbname={url}"));
    for sql in &options.commands {
        command.arg("-c").arg(sql);
    }
    Err(command.args(&options.arguments).exec())
        .with_context(|| format!("cannot run {}", program.display()))
}
