//! `--follow`, `--cut-over` and `--abandon`. The crate `pg-follow` does their work, on a thread of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow};
use api::ErrorCode;
use pg_follow::{Endpoint, Import, NAME_PREFIX, Target};
use sha2::{Digest, Sha256};

use super::connection_url::split_password;
use super::programs::{build_command, check_output, find_dump_directory, run_psql, spawn_command};
use super::signals::Signals;
use super::target::{MAINTENANCE_DATABASE, TargetDatabase};
use super::{ImportOptions, has_code};
use crate::client::{Service, branches::print_branch, psql::find_psql};
use crate::output::{Output, escape_controls};

/// An interrupted cut-over gets this long to let the source admit writes again.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(10);
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const BRANCH_POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Follower(Arc<Import>);

fn build_endpoint(label: &'static str, url: &str) -> Endpoint {
    let ((url, password), mut program_directory) = (split_password(url), find_psql(None));
    program_directory.pop();
    Endpoint {
        label,
        url,
        password,
        program_directory,
    }
}

pub fn build_target(branch: &api::Branch, url: &str) -> Target {
    Target {
        endpoint: build_endpoint("the tenant", url),
        branch_id: branch.branch_id.clone(),
    }
}

/// Runs `task` on a thread that does not keep the process from exiting.
async fn run_on_thread<T: Send + 'static>(
    task: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || sender.send(task()).is_ok());
    receiver.await?
}

async fn dump_schema(import: &Import, url: &str, version: u32) -> anyhow::Result<String> {
    let program = find_dump_directory(version..=u32::MAX)?.join("pg_dump");
    let mut command = build_command(&program, url)?;
    command.args([
        "--schema-only",
        "--no-subscriptions",
        "--no-blobs",
        "--encoding=UTF8",
    ]);
    command.arg(format!(
        "--exclude-schema={NAME_PREFIX}{}",
        "[0-9a-f]".repeat(16)
    ));
    let mut dump = std::pin::pin!(spawn_command(&mut command)?.wait_with_output());
    let output = loop {
        match tokio::time::timeout(CANCELLATION_POLL_INTERVAL, &mut dump).await {
            Ok(output) => break check_output(output?),
            Err(_) => import.check_cancellation()?,
        }
    };
    Ok(String::from_utf8(
        output.context("cannot dump the source's schema")?,
    )?)
}

/// Returns the cause once the URL of `branch` reaches another branch, or has another password.
async fn wait_for_replacement(
    service: &Service,
    options: &ImportOptions,
    branch: &api::Branch,
) -> anyhow::Error {
    loop {
        tokio::time::sleep(BRANCH_POLL_INTERVAL).await;
        // Following must not depend on the controllers.
        let Ok(current) = super::get_branch(service, options).await else {
            continue;
        };
        if current.branch_id != branch.branch_id {
            return anyhow!(
                "the branch was replaced, as by a promotion, a reset or an upgrade; run the import with --abandon, and begin again"
            );
        }
        if split_password(&current.url).1 != split_password(&branch.url).1 {
            return anyhow!("the branch's password was rotated; repeat the command");
        }
    }
}

impl Follower {
    /// The names in the source follow from the options alone, so `--abandon` finds them after the tenant's deletion.
    pub async fn new(options: &ImportOptions) -> anyhow::Result<Self> {
        let url = options.from.trim().to_owned();
        let query =
            "SELECT json_build_array(current_setting('server_version_num')::int / 10000, oid::int8)
            FROM pg_catalog.pg_database WHERE datname = current_database()";
        let output = run_psql(&url, query, &[])
            .await
            .context("cannot read the source")?;
        let (version, database_oid): (u32, u32) = serde_json::from_slice(&output)?;
        let parts = [
            &options.name,
            options.get_branch(),
            options.get_database(),
            &database_oid.to_string(),
        ];
        let digest = Sha256::digest(parts.join("\0"));
        let name = format!(
            "{NAME_PREFIX}{:016x}",
            u64::from_be_bytes(digest[..8].try_into()?)
        );
        let runtime = tokio::runtime::Handle::current();
        Ok(Self(Arc::new(Import {
            name,
            source: build_endpoint("the source", &url),
            dump_schema: Box::new(move |import| {
                runtime.block_on(dump_schema(import, &url, version))
            }),
            report_progress: Box::new(|line| {
                use std::io::Write;
                let _ = writeln!(std::io::stderr(), "{}", escape_controls(line));
            }),
            is_cancelled: false.into(),
            write_stop_deadline: Default::default(),
        })))
    }

    /// Returns the suffix of the staging database's name, which a repetition reuses.
    pub fn get_staging_id(&self) -> &str {
        &self.0.name[NAME_PREFIX.len()..]
    }

    pub async fn run_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&Import) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let import = self.0.clone();
        run_on_thread(move || step(&import)).await
    }

    /// Like [`Self::run_step`], but a signal asks `step` to end.
    async fn run_until_signal<T: Send + 'static>(
        &self,
        step: impl FnOnce(&Import) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let mut task = std::pin::pin!(self.run_step(step));
        let first_wait = async { Ok(task.as_mut().await) };
        match Signals::install_handlers()?
            .run_cancellable(first_wait)
            .await
        {
            Ok(result) => result,
            Err(signal) => {
                self.0.is_cancelled.store(true, Relaxed);
                let result = tokio::time::timeout(CANCELLATION_TIMEOUT, task).await;
                result.unwrap_or(Err(signal.context(
"a server has not answered, so the source may refuse writes; repeat the command, or use --abandon")))
            }
        }
    }

    /// Returns the branch and the database of `options`, if an import has copied its source there.
    pub async fn find_target(
        &self,
        service: &Service,
        options: &ImportOptions,
    ) -> anyhow::Result<Option<(api::Branch, Target)>> {
        let branch = match super::get_branch(service, options).await {
            Err(error) if has_code(&error, ErrorCode::NotFound) => return Ok(None),
            result => result?,
        };
        let name = options.get_database().to_owned();
        let database = TargetDatabase::new(&branch, &name, Some(self.get_staging_id()))?;
        let staging_name = database.get_staging_name().to_owned();
        let server = build_endpoint("the tenant", &database.format_url(MAINTENANCE_DATABASE));
        let target = build_target(&branch, &database.format_url(&name));
        let find = move || {
            let has_progress = pg_follow::has_progress(&server, &name, &staging_name, &target)?;
            Ok(has_progress.then_some((branch, target)))
        };
        run_on_thread(find).await
    }

    /// Returns once another process has cut over.
    pub async fn follow_source(
        &self,
        service: &Service,
        options: &ImportOptions,
        branch: api::Branch,
        target: Target,
        output: Output,
    ) -> anyhow::Result<()> {
        let result = tokio::select! {
            result = self.run_until_signal(move |import| pg_follow::follow_source(import, &target)) => result,
            error = wait_for_replacement(service, options, &branch) => Err(error),
        };
        result.with_context(|| {
            format!(
                "following has stopped, and the source's slot {} keeps its log until the command is repeated, or run with --abandon",
                self.0.name
            )
        })?;
        eprintln!("The cut-over is complete");
        print_branch(&branch, output)
    }

    pub async fn cut_over(
        &self,
        service: &Service,
        options: &ImportOptions,
        output: Output,
    ) -> anyhow::Result<()> {
        let (branch, target) = self.find_target(service, options).await?.ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "no import follows into database {:?} of {:?}: its copy is unfinished, or its cut-over is complete",
                options.get_database(),
                options.name
            ))
        })?;
        let accepts_differences = options.skip_unsupported;
        let outcome = self
            .run_until_signal(move |import| {
                pg_follow::cut_over(import, &target, accepts_differences)
            })
            .await?;
        let mut json = serde_json::to_value(&branch)?;
        json["cut_over"] = serde_json::to_value(&outcome)?;
        output.print_result(&json, || {
            let figures = outcome.compared_row_count.zip(outcome.write_stop_seconds);
            let figures = figures.map(|(row_count, seconds)| {
                format!("{row_count} rows were equal, and writes stopped for {seconds:.1} s. ")
            });
            format!(
                "{}The source refuses writes. Give the application this URL:\n{}",
                figures.unwrap_or_default(),
                branch.url
            )
        })
    }

    pub async fn abandon_import(
        &self,
        service: &Service,
        options: &ImportOptions,
        output: Output,
    ) -> anyhow::Result<()> {
        // The source's disk must not depend on the service.
        let target = self
            .find_target(service, options)
            .await
            .unwrap_or_else(|error| {
                eprintln!(
                    "note: the tenant cannot be reached, so only the source is changed: {error:#}"
                );
                None
            });
        let target = target.map(|(_, target)| target);
        self.run_until_signal(move |import| pg_follow::abandon_import(import, target.as_ref()))
            .await?;
        output.print_result(&serde_json::json!({"removed_slot": self.0.name}), || {
            "The source admits writes, and has no object of this import. A session that began there after a cut-over must reconnect. The tenant keeps what it has.".to_owned()
        })
    }
}
