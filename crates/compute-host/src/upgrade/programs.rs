//! Runs `initdb`, `pg_upgrade`, and the statements before and after it.

use super::{
    NEW_DIRECTORY, OLD_DIRECTORY,
    repair::{CHANGED_INDEXES, format_extension_update, format_progress_update},
};
use crate::{
    host::Host,
    postgres::{ADMIN_ROLE, Command, DataDirectory, FALLBACK_DATABASE, SESSION_OPTIONS},
    server::limit_resources,
    template::{add_initdb_arguments, format_role_statements, run_program},
};
use anyhow::{Context, ensure};
use base64::prelude::*;
use rpc::{ErrorKind, compute::WriteUpgrade};
use std::{
    collections::BTreeSet,
    ffi::{OsStr, OsString},
    fs,
    io::{self, PipeReader, PipeWriter, Seek, Write},
    os::fd::AsFd,
    os::unix::ffi::OsStringExt,
};
use types::MajorVersion;
use types::names::{SERVICE_ROLE, UPGRADE_PIPE_VARIABLE};

/// Every command inherits the directory, the host's pipe and the two preload libraries, in this order.
const DIRECTORY_PATH: &str = "/proc/self/fd/3";
const LIBRARY_PATHS: [&str; 2] = ["/proc/self/fd/5", "/proc/self/fd/6"];

const DATABASE_LIST: &str = "databases";

const JOB_COUNT: &str = "4";
const REPORT_LINE_COUNT_MAX: usize = 40;
/// The restore locks a relation and its type, in a table with room for over 100 connections.
const FORKS_PER_CONNECTION_LOCK: usize = 25;

/// The programs cannot enter the directory's parent.
fn format_path(location: &str) -> String {
    format!("{DIRECTORY_PATH}/{location}")
}

pub struct Programs<'a> {
    host: &'a Host,
    request: &'a WriteUpgrade,
    directory: &'a DataDirectory,
    /// The old and the new one.
    versions: [MajorVersion; 2],
    fork_count: usize,
    /// The name of the service role during the upgrade, whose dump omits a role with the prefix `pg_`.
    service_alias: String,
    /// A running server shuts down when the writer is closed.
    pipe: (PipeReader, PipeWriter),
}

impl<'a> Programs<'a> {
    pub fn new(
        host: &'a Host,
        request: &'a WriteUpgrade,
        directory: &'a DataDirectory,
        fork_count: usize,
    ) -> anyhow::Result<Self> {
        let (old_version, new_version) = (
            request.source.postgres_version,
            request.upgrade.postgres_version,
        );
        for version in [old_version, new_version] {
            host.get_installation(version)?.check_build()?;
        }
        Ok(Self {
            host,
            request,
            directory,
            versions: [old_version, new_version],
            fork_count,
            service_alias: format!("service_{:032x}", rand::random::<u128>()),
            pipe: io::pipe()?,
        })
    }

    /// Returns the names of the databases.
    pub async fn prepare_old_server(&self) -> anyhow::Result<Vec<OsString>> {
        self.write_configuration(OLD_DIRECTORY, LIBRARY_PATHS[0])?;
        let alias = &self.service_alias;
        let script = format!(
            "UPDATE pg_authid SET rolname = '{alias}' WHERE rolname = '{SERVICE_ROLE}';
             COPY (SELECT jsonb_agg(m) FROM pg_auth_members m) TO '{DIRECTORY_PATH}/memberships';
             COPY (SELECT translate(encode(textsend(datname), 'base64'), chr(10), '') FROM pg_database WHERE datallowconn AND datconnlimit <> -2) TO '{}'",
            format_path(DATABASE_LIST)
        );
        let version = self.versions[0];
        self.run_script(version, OLD_DIRECTORY, FALLBACK_DATABASE.as_ref(), &script)
            .await?;
        let list = fs::read_to_string(self.directory.get_path().join(DATABASE_LIST))?;
        let names = list
            .lines()
            .map(|it| BASE64_STANDARD.decode(it).map(OsString::from_vec));
        let names = names.collect::<Result<Vec<_>, _>>()?;
        for (index, name) in names.iter().enumerate() {
            let script = include_str!("database.sql")
                .replace("{directory}", DIRECTORY_PATH)
                .replace("{index}", &index.to_string())
                .replace("{changed_indexes}", CHANGED_INDEXES);
            let script = format!(
                "{script}; {}",
                self.format_access_export(OLD_DIRECTORY, index)
            );
            self.run_script(version, OLD_DIRECTORY, name, &script)
                .await?;
        }
        Ok(names)
    }

    fn format_access_export(&self, location: &str, index: usize) -> String {
        let query = include_str!("access.sql").replace("{service_alias}", &self.service_alias);
        format!(
            "SET client_encoding = SQL_ASCII; COPY ({query}) TO '{DIRECTORY_PATH}/access-{location}-{index}'"
        )
    }

    fn read_access(&self, location: &str, database_count: usize) -> io::Result<BTreeSet<String>> {
        let mut lines = BTreeSet::new();
        for index in 0..database_count {
            let text = fs::read(
                self.directory
                    .get_path()
                    .join(format!("access-{location}-{index}")),
            )?;
            let text = String::from_utf8_lossy(&text).replace(&self.service_alias, SERVICE_ROLE);
            lines.extend(text.lines().map(str::to_owned));
        }
        Ok(lines)
    }

    /// Restores the owners and recorded packages of extensions, and fails if any owner, privilege or membership differs from the old server's.
    pub async fn complete_databases(&self, names: &[OsString]) -> anyhow::Result<()> {
        for (index, name) in names.iter().enumerate() {
            let owners = format_extension_update(&format!(
                "(pg_read_file('{DIRECTORY_PATH}/extensions-{index}')::json ->> extname::text)::oid"
            ));
            let packages = include_str!("extension_packages.sql")
                .replace("{path}", &format_path(&format!("extension-names-{index}")));
            let script = format!(
                "{owners}; {packages}; {}",
                self.format_access_export(NEW_DIRECTORY, index)
            );
            self.run_script(self.versions[1], NEW_DIRECTORY, name, &script)
                .await?;
        }
        let old = self.read_access(OLD_DIRECTORY, names.len())?;
        let new = self.read_access(NEW_DIRECTORY, names.len())?;
        let differences = old.symmetric_difference(&new).map(|line| {
            let side = if old.contains(line) {
                "before"
            } else {
                "after"
            };
            format!("{side}: {line}")
        });
        let differences = Vec::from_iter(differences.take(REPORT_LINE_COUNT_MAX));
        ensure!(
            differences.is_empty(),
            ErrorKind::InvalidRequest.with_message(format!(
                "pg_upgrade would change these owners, privileges or memberships; \
                 revoke or drop them, and create them again after the upgrade:\n{}",
                differences.join("\n")
            ))
        );
        Ok(())
    }

    pub async fn initialize_new_server(&self) -> anyhow::Result<()> {
        let mut command = self.create_command(self.versions[1], "initdb")?;
        add_initdb_arguments(&mut command, self.versions[1]);
        command.add_arguments(["-D", &format_path(NEW_DIRECTORY)]);
        let initialized = self.run_command(command).await;
        initialized.context("initdb failed")?;
        self.write_configuration(NEW_DIRECTORY, LIBRARY_PATHS[1])
    }

    pub async fn run_upgrade(&self) -> anyhow::Result<()> {
        let [old_version, version] = self.versions;
        let mut command = self.create_command(version, "pg_upgrade")?;
        command.add_arguments(["--link", "--no-sync", "--jobs", JOB_COUNT, "-U", ADMIN_ROLE]);
        command.add_arguments([
            "-d",
            &format_path(OLD_DIRECTORY),
            "-D",
            &format_path(NEW_DIRECTORY),
        ]);
        command.add_arguments(["--socketdir", DIRECTORY_PATH, "--old-bindir"]);
        command.add_arguments([self.host.get_installation(old_version)?.get_program("")]);
        command.set_variable("PGOPTIONS", SESSION_OPTIONS);
        if let Err(error) = self.run_command(command).await {
            let report = self.read_report(&error.to_string());
            let message = format!("pg_upgrade has failed:\n{report}");
            return Err(ErrorKind::InvalidRequest.with_message(message).into());
        }
        let scripts = [
            include_str!("completion.sql"),
            include_str!("memberships.sql"),
            include_str!("grantors.sql"),
            &format_progress_update("'{}'"),
        ];
        let script = scripts
            .join("; ")
            .replace("{directory}", DIRECTORY_PATH)
            .replace("{service_alias}", &self.service_alias)
            .replace("{service_role}", SERVICE_ROLE)
            .replace(
                "{template_statements}",
                &format_role_statements(version).trim().replace('\n', "; "),
            );
        self.run_script(version, NEW_DIRECTORY, FALLBACK_DATABASE.as_ref(), &script)
            .await
    }

    fn write_configuration(&self, location: &str, library_path: &str) -> anyhow::Result<()> {
        let lock_count = (self.fork_count / FORKS_PER_CONNECTION_LOCK).max(64);
        let settings = format!(
            "fsync = off\nfull_page_writes = off\nwal_init_zero = off\njit = off\nlc_messages = C\n\
             shared_buffers = 64MB\ndynamic_shared_memory_type = mmap\nhuge_pages = off\nlog_line_prefix = ''\n\
             max_locks_per_transaction = {lock_count}\nshared_preload_libraries = '{library_path}'\n"
        );
        let files = [
            ("postgresql.conf", &*settings),
            ("pg_hba.conf", "local all all trust\n"),
            ("pg_ident.conf", ""),
        ];
        for (name, contents) in files {
            self.directory
                .write_file(&format!("{location}/{name}"), contents)?;
        }
        Ok(())
    }

    /// `script` must have no empty line.
    async fn run_script(
        &self,
        version: MajorVersion,
        location: &str,
        database: &OsStr,
        script: &str,
    ) -> anyhow::Result<()> {
        let mut input = tempfile::tempfile_in(&self.host.computes_directory)?;
        input.write_all(script.as_bytes())?;
        input.rewind()?;
        let mut command = self.create_command(version, "postgres")?;
        command.add_arguments(["--single", "-j", "-D", &format_path(location)]);
        command.add_arguments(["-c", "exit_on_error=on", "-c", "search_path=pg_catalog"]);
        command.add_arguments(["--".as_ref(), database]);
        command.set_input(input);
        self.run_command(command).await.map_err(|error| {
            let output = error.to_string();
            match output.lines().find_map(|line| line.split_once("FATAL:  ")) {
                Some((_, message)) => ErrorKind::InvalidRequest.with_message(message).into(),
                None => error,
            }
        })
    }

    /// The program runs in the directory, because `pg_upgrade` requires a writable one.
    fn create_command(&self, version: MajorVersion, program: &str) -> io::Result<Command> {
        let mut command = self
            .host
            .create_command(self.directory, version, program)?
            .wrap_in_shell(r#"cd "$PGDATA" && unset PGDATA && exec "$0" "$@""#);
        let pipe = command.inherit_descriptor(self.pipe.0.as_fd())?;
        command.set_variable(UPGRADE_PIPE_VARIABLE, pipe.to_string());
        for version in self.versions {
            command.inherit_descriptor(self.host.shim_files[&version].as_fd())?;
        }
        Ok(command)
    }

    async fn run_command(&self, mut command: Command) -> anyhow::Result<()> {
        let limits = self.host.options.get_limits(&self.request.source.settings);
        let _control_groups = limit_resources(limits, &mut command);
        run_program(self.host, command).await
    }

    /// Returns the end of `output` from the failed step on, with the objects and errors of the report files.
    fn read_report(&self, output: &str) -> String {
        let lines = Vec::from_iter(output.lines().map(str::trim_end));
        let start = lines.iter().rposition(|line| line.ends_with(" ok"));
        let lines = lines[start.map_or(0, |index| index + 1)..].iter();
        let mut report = Vec::from_iter(lines.map(|line| line.to_string()));
        report.retain(|line| {
            ![
                "pg_upgrade_output.d",
                "Consult",
                "probable cause",
                "*failure*",
                "Failure, exiting",
                "child process",
            ]
            .iter()
            .any(|it| line.contains(it))
        });
        let path = self.directory.get_path().join(NEW_DIRECTORY);
        let entries = walkdir::WalkDir::new(path.join("pg_upgrade_output.d"));
        let files = entries.into_iter().flatten();
        for file in files.filter(|entry| entry.file_type().is_file()) {
            let extension = file.path().extension().unwrap_or_default();
            let is_list = extension == "txt";
            if is_list || extension == "log" {
                let text = fs::read(file.path()).unwrap_or_default();
                let text = String::from_utf8_lossy(&text);
                let markers = ["error: ", "from TOC entry", "HINT: ", "FATAL: "];
                let is_reported =
                    |line: &&str| is_list || markers.iter().any(|it| line.contains(it));
                report.extend(text.lines().filter(is_reported).map(str::to_owned));
            }
        }
        let mut seen = std::collections::HashSet::new();
        report.retain(|line| !line.is_empty() && seen.insert(line.clone()));
        report.truncate(REPORT_LINE_COUNT_MAX);
        report.join("\n")
    }
}
