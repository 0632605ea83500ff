//! Dumps the source's definitions, and restores selected ones.
//!
//! An archive starts with its table of contents, which holds every definition and lists the tables whose
//! rows belong to a dump. Only that prefix is read. `pg_restore` can restore any entry without rows from it.

use std::collections::BTreeSet;
use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Output;

use anyhow::{Context, ensure};
use tempfile::NamedTempFile;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;

use super::definitions::edit_definitions;
use super::programs::{build_command, check_output, find_server_error, spawn_command};
use super::source::Source;
use crate::output::escape_controls;

const RELAY_BUFFER_BYTES: usize = 256 << 10;
const FIRST_USER_OBJECT_ID: u32 = 16384;
const RELATION_CATALOG_ID: u32 = 1259;

/// The lock timeout is below the default `deadlock_timeout`, so that the server aborts no transaction of the application.
const DUMP_OPTIONS: [&str; 5] = [
    "--format=custom",
    "--compress=0",
    "--no-subscriptions",
    "--no-blobs",
    "--lock-wait-timeout=500",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EntryKind {
    /// A table, its rows, a function or any other object that queries use directly.
    Essential,
    /// An extension, or the definition of a foreign server.
    Auxiliary,
    Comment,
    Privileges,
    /// Enables row security on a table.
    RowSecurity,
    /// Populates a materialized view.
    ViewData,
    /// Belongs to an import that follows the source, or did. Never restored or listed.
    Import,
    /// Never restored, for the given reason.
    Unsupported(&'static str),
}

impl EntryKind {
    /// The listing does not delimit the type, so the catalog's OID distinguishes `DEFAULT ACL` from
    /// a `DEFAULT` in the schema `ACL`.
    fn classify_entry(catalog_id: u32, text: &str) -> Self {
        const DEFAULT_ACL_CATALOG_ID: u32 = 826;
        match text.split(' ').collect::<Vec<_>>()[..] {
            _ if pg_follow::contains_import_name(text) => Self::Import,
            ["EXTENSION" | "SERVER", ..] | ["FOREIGN", "DATA", ..] | ["USER", "MAPPING", ..] => {
                Self::Auxiliary
            }
            ["COMMENT", ..] => Self::Comment,
            ["ACL", ..] => Self::Privileges,
            ["ROW", "SECURITY", ..] => Self::RowSecurity,
            ["MATERIALIZED", "VIEW", "DATA", ..] if catalog_id == 0 => Self::ViewData,
            ["EVENT", "TRIGGER", ..] => Self::Unsupported("an event trigger needs a superuser"),
            ["PUBLICATION", ..] => {
                Self::Unsupported("an import copies no publication; create it again")
            }
            ["SECURITY", "LABEL", ..] => Self::Unsupported("no label provider is loaded"),
            _ if catalog_id == DEFAULT_ACL_CATALOG_ID => Self::Unsupported(
                "it applies to a role of the source; run ALTER DEFAULT PRIVILEGES as owner",
            ),
            _ => Self::Essential,
        }
    }
}

pub struct Entry {
    pub id: u32,
    /// The OID of the object's system catalog, or 0.
    catalog_id: u32,
    /// The OID in the source, or 0.
    pub object_id: u32,
    pub kind: EntryKind,
    /// "TYPE SCHEMA NAME OWNER", without quotes. An absent schema is "-", and an absent owner is empty.
    pub text: String,
    pub dependency_ids: Vec<u32>,
}

impl Entry {
    /// Parses "ID; CATALOG_OID OID TEXT".
    fn parse_line(line: &str) -> Option<Self> {
        let (id, fields) = line.split_once("; ")?;
        let (catalog_id, fields) = fields.split_once(' ')?;
        let (object_id, text) = fields.split_once(' ')?;
        let catalog_id = catalog_id.parse().ok()?;
        Some(Self {
            catalog_id,
            id: id.parse().ok()?,
            object_id: object_id.parse().ok()?,
            kind: EntryKind::classify_entry(catalog_id, text),
            text: text.to_owned(),
            dependency_ids: Vec::new(),
        })
    }

    pub fn is_table(&self) -> bool {
        self.has_type("TABLE")
    }

    fn is_sequence(&self) -> bool {
        self.has_type("SEQUENCE")
    }

    pub fn is_table_data(&self) -> bool {
        self.catalog_id == 0 && self.text.starts_with("TABLE DATA ")
    }

    pub fn is_user_relation(&self) -> bool {
        self.catalog_id == RELATION_CATALOG_ID && self.object_id >= FIRST_USER_OBJECT_ID
    }

    /// Returns whether this is a view, a function, a rule, a trigger or a policy that a user created.
    pub fn affects_access(&self) -> bool {
        /// `pg_proc`, `pg_rewrite`, `pg_trigger` and `pg_policy`.
        const CATALOG_IDS: [u32; 4] = [1255, 2618, 2620, 3256];
        self.object_id >= FIRST_USER_OBJECT_ID
            && (CATALOG_IDS.contains(&self.catalog_id) || self.has_type("VIEW"))
    }

    /// `entry_type` is `ACL` or a type of relation. The catalog distinguishes `TABLE` from `TABLE DATA`.
    fn has_type(&self, entry_type: &str) -> bool {
        (self.catalog_id == RELATION_CATALOG_ID || self.kind == EntryKind::Privileges)
            && self.text.starts_with(entry_type)
    }

    /// Returns the type, the schema and the name.
    pub fn format_name(&self) -> String {
        let (name, _owner) = self.text.rsplit_once(' ').unwrap_or((&self.text, ""));
        escape_controls(&name.replacen(" - ", " ", 1))
    }
}

pub struct Archive {
    restore_program: PathBuf,
    prefix_file: NamedTempFile,
    /// Each entry follows its dependencies.
    pub entries: Vec<Entry>,
}

impl Archive {
    /// Runs `pg_dump` until it has written its table of contents.
    pub async fn dump_definitions(
        source: &Source,
        program_directory: &Path,
        target_url: &str,
    ) -> anyhow::Result<Self> {
        let mut command = build_command(&program_directory.join("pg_dump"), &source.url)?;
        command
            .args(DUMP_OPTIONS)
            .args(["--encoding", source.encoding.get_dump_encoding()]);
        let mut dump = spawn_command(&mut command)?;
        let stream = dump.stdout.take().expect("stdout is piped");
        let archive =
            Self::read_contents(program_directory.join("pg_restore"), stream, target_url).await;
        if archive.is_ok() {
            dump.start_kill()?;
        }
        let output = dump.wait_with_output().await?;
        // SIGPIPE means that `pg_restore` has failed first.
        if archive.is_err() && output.status.signal() != Some(libc::SIGPIPE) {
            check_output(output)?;
        }
        archive
    }

    /// Reads `stream` to the end of the table of contents, or slightly further.
    async fn read_contents(
        restore_program: PathBuf,
        stream: impl tokio::io::AsyncRead + Unpin,
        target_url: &str,
    ) -> anyhow::Result<Self> {
        let mut prefix_file = NamedTempFile::new()?;
        let mut command = build_restore_command(&restore_program, target_url)?;
        command.args(["--list", "--verbose"]);
        let output =
            relay_input(&mut command, stream, |bytes| prefix_file.write_all(bytes)).await?;
        let entries = parse_listing(&String::from_utf8_lossy(&check_output(output)?))?;
        let mut prefix = std::fs::read(&prefix_file)?;
        for entry_type in ["TABLE", "MATERIALIZED VIEW", "ACL"] {
            let matches = entries.iter().filter(|entry| entry.has_type(entry_type));
            edit_definitions(&mut prefix, entry_type, matches.count())?;
        }
        std::fs::write(&prefix_file, prefix)?;
        Ok(Self {
            restore_program,
            prefix_file,
            entries,
        })
    }

    /// Yields the OID of each table whose rows belong to the dump.
    pub fn iter_table_ids(&self) -> impl Iterator<Item = u32> {
        let entries = self.entries.iter().filter(|entry| entry.is_table_data());
        entries.map(|entry| entry.object_id)
    }

    pub fn iter_sequence_ids(&self) -> impl Iterator<Item = u32> {
        let entries = self.entries.iter().filter(|entry| entry.is_sequence());
        entries.map(|entry| entry.object_id)
    }

    /// Restores the indexes, constraints and triggers among `entries`.
    pub async fn restore_post_data(
        &self,
        target_url: &str,
        entries: &[&Entry],
        job_count: usize,
    ) -> anyhow::Result<()> {
        let options = [
            "--exit-on-error",
            "--section=post-data",
            &format!("--jobs={job_count}"),
        ];
        check_output(self.restore_prefix(target_url, entries, &options).await?).map(drop)
    }

    /// Restores `entries`, which have no rows, and fails at the first error.
    pub async fn restore_definitions(
        &self,
        target_url: &str,
        entries: &[&Entry],
    ) -> anyhow::Result<()> {
        check_output(
            self.restore_prefix(target_url, entries, &["--exit-on-error"])
                .await?,
        )
        .map(drop)
    }

    /// Restores `entries`. Returns the ID and the error of each one that the server rejected, and the
    /// server's warnings.
    pub async fn try_definitions(
        &self,
        target_url: &str,
        entries: &[&Entry],
        options: &[&str],
    ) -> anyhow::Result<(Vec<(u32, String)>, BTreeSet<String>)> {
        let options = [options, &["--verbose"]].concat();
        let output = self.restore_prefix(target_url, entries, &options).await?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        let failures = if output.status.success() {
            Vec::new()
        } else {
            parse_failures(&stderr)
                .with_context(|| format!("pg_restore failed ({})", output.status))?
        };
        let parse_warning = |line: &str| Some(escape_controls(line.split_once("WARNING:  ")?.1));
        Ok((failures, stderr.lines().filter_map(parse_warning).collect()))
    }

    async fn restore_prefix(
        &self,
        target_url: &str,
        entries: &[&Entry],
        options: &[&str],
    ) -> anyhow::Result<Output> {
        let list_file = write_list(entries)?;
        let mut command = build_restore_command(&self.restore_program, target_url)?;
        command
            .args(options)
            .arg("--use-list")
            .args([list_file.path(), self.prefix_file.path()]);
        Ok(spawn_command(&mut command)?.wait_with_output().await?)
    }
}

fn build_restore_command(program: &Path, target_url: &str) -> anyhow::Result<Command> {
    let mut command = build_command(program, target_url)?;
    // `parse_failures` needs untranslated, plain messages.
    command.env("LC_ALL", "C").env_remove("PG_COLOR");
    command.args(["--no-owner", "--no-tablespaces", "--no-table-access-method"]);
    Ok(command)
}

fn write_list(entries: &[&Entry]) -> std::io::Result<NamedTempFile> {
    let lines: Vec<String> = entries.iter().map(|entry| entry.id.to_string()).collect();
    let mut list_file = NamedTempFile::new()?;
    list_file.write_all(lines.join("\n").as_bytes())?;
    Ok(list_file)
}

/// Runs `command` on `input` until either ends. `on_read` gets the result of every read, which is
/// empty at the end of `input`.
async fn relay_input(
    command: &mut Command,
    mut input: impl tokio::io::AsyncRead + Unpin,
    mut on_read: impl FnMut(&[u8]) -> std::io::Result<()>,
) -> anyhow::Result<Output> {
    let mut child = spawn_command(command)?;
    let mut writer = child.stdin.take().expect("stdin is piped");
    let relay = async move {
        let mut buffer = vec![0; RELAY_BUFFER_BYTES];
        loop {
            let length = input.read(&mut buffer).await?;
            on_read(&buffer[..length])?;
            // A write fails once the program has exited, and its status is the result.
            if length == 0 || writer.write_all(&buffer[..length]).await.is_err() {
                return Ok(());
            }
        }
    };
    Ok(tokio::try_join!(relay, child.wait_with_output())?.1)
}

/// Parses the output of `pg_restore --list --verbose`.
fn parse_listing(listing: &str) -> anyhow::Result<Vec<Entry>> {
    let mut entries: Vec<Entry> = Vec::new();
    for line in listing.lines() {
        if let (Some(ids), Some(entry)) = (line.strip_prefix(";\tdepends on:"), entries.last_mut())
        {
            entry.dependency_ids = ids
                .split_whitespace()
                .map(str::parse)
                .collect::<Result<_, _>>()?;
        } else if !line.starts_with(';') {
            entries.push(
                Entry::parse_line(line)
                    .with_context(|| format!("pg_restore listed the malformed entry {line:?}"))?,
            );
        }
    }
    Ok(entries)
}

/// Parses the stderr of a failed `pg_restore --verbose`. Fails unless that program reached its end,
/// and each of its errors is a statement that the server rejected.
fn parse_failures(stderr: &str) -> anyhow::Result<Vec<(u32, String)>> {
    let mut failures = Vec::new();
    for report in stderr.split("\npg_restore: from TOC entry ").skip(1) {
        let id = report.split(';').next().unwrap_or_default().parse()?;
        let error_line = report
            .lines()
            .find(|line| line.starts_with("pg_restore: error: "))
            .unwrap_or(report);
        failures.push((
            id,
            find_server_error(error_line).with_context(|| escape_controls(error_line))?,
        ));
    }
    let last_message = stderr
        .rsplit("pg_restore: ")
        .next()
        .unwrap_or_default()
        .trim();
    ensure!(
        last_message == format!("warning: errors ignored on restore: {}", failures.len()),
        "{}",
        escape_controls(last_message)
    );
    Ok(failures)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rejected_statement_counts_as_an_unsupported_entry() {
        let format_stderr = |error: &str, error_count: u32| {
            format!(
                "pg_restore: while PROCESSING TOC:\npg_restore: from TOC entry 7; 1259 16400 TABLE t app\n\
                 pg_restore: error: could not execute query: {error}\nCommand was: CREATE TABLE t ();\n\
                 pg_restore: warning: errors ignored on restore: {error_count}\n"
            )
        };
        let failures = parse_failures(&format_stderr("ERROR:  permission denied", 1)).unwrap();
        assert_eq!(failures, [(7, "permission denied".to_owned())]);
        for stderr in [
            &format_stderr("no connection to the server", 1),
            &format_stderr("ERROR:  permission denied", 2),
            "pg_restore: creating TABLE \"public.t\"\n",
        ] {
            assert!(parse_failures(stderr).is_err(), "{stderr}");
        }
    }
}
