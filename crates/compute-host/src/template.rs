//! Building the template from which every tenant starts.

use crate::{
    host::Host,
    postgres::{ADMIN_ROLE, Command, DataDirectory},
};
use anyhow::{Context, ensure};
use bytes::Bytes;
use pg_installation::get_profile;
use pg_wal::{CHECKPOINT_BYTES, CheckPoint, RECORD_HEADER_BYTES, layout};
use std::{
    fs,
    io::{Seek, Write},
    path::Path,
};
use tokio::io::AsyncReadExt;
use types::names::{DEFAULT_DATABASE, OWNER_ROLE};
use types::template::{TEMPLATE_FORMAT, Template};
use types::{LogPoint, MajorVersion, TemplateId, TemplateInfo, Timestamp};

const STORED_DIRECTORIES: [&str; 4] = ["global", "base", "pg_xact", "pg_multixact"];

/// The offset of the last checkpoint's copy in `pg_control`.
const CONTROL_CHECKPOINT_OFFSET: usize = pg_abi::offsets::CONTROL_CHECKPOINT;

/// The record header, the two-byte header of short main data, and the checkpoint.
const CHECKPOINT_RECORD_BYTES: u32 = (RECORD_HEADER_BYTES + 2 + CHECKPOINT_BYTES) as u32;

/// One statement per line. No role has a password, because all tenants share the template.
fn format_setup_script(version: MajorVersion) -> String {
    let role_statements = format_role_statements(version);
    let setting_grants = crate::postgres::format_setting_grants();
    format!(
        "CREATE ROLE {OWNER_ROLE} LOGIN CREATEDB CREATEROLE\n\
         {setting_grants}\n\
         {role_statements}\
         VACUUM FREEZE\n\
         CREATE DATABASE {DEFAULT_DATABASE} OWNER {OWNER_ROLE} STRATEGY file_copy\n\
         VACUUM FREEZE pg_database, pg_shdepend\n"
    )
}

/// In PostgreSQL 15, CREATEROLE can grant any role that is not a superuser. The three roles that
/// read files and run programs are equivalent to a superuser, and are marked as such.
pub fn format_role_statements(version: MajorVersion) -> String {
    format!(
        "UPDATE pg_authid SET rolsuper = true WHERE rolname IN \
             ('pg_read_server_files', 'pg_write_server_files', 'pg_execute_server_program')\n{}",
        get_profile(version).role_statements
    )
}

pub fn add_initdb_arguments(command: &mut Command, version: MajorVersion) {
    // C.UTF-8 orders by code point, so an index is valid on every host and glibc version.
    command.add_arguments(["--encoding=UTF8", "--locale=C.UTF-8", "--lc-messages=C"]);
    command.add_arguments(["--auth=reject", "--no-sync", "--username", ADMIN_ROLE]);
    command.add_arguments(get_profile(version).initdb_arguments);
}

pub async fn build_template(host: &Host, version: MajorVersion) -> anyhow::Result<TemplateInfo> {
    host.get_installation(version)?.check_build()?;
    let account = host.accounts.get_named_account();
    let directory = DataDirectory::create(&host.computes_directory, "template", account)?;

    let mut initialize = host.create_command(&directory, version, "initdb")?;
    add_initdb_arguments(&mut initialize, version);
    run_program(host, initialize)
        .await
        .context("initdb failed")?;

    let mut script = tempfile::tempfile_in(&host.computes_directory)?;
    script.write_all(format_setup_script(version).as_bytes())?;
    script.rewind()?;
    let mut set_up = host.create_command(&directory, version, "postgres")?;
    set_up.add_arguments(["--single", "-F", "-c", "exit_on_error=on", "template1"]);
    set_up.set_input(script);
    run_program(host, set_up)
        .await
        .context("the template's set-up script failed")?;

    let encode = move || encode_template(directory.get_path(), version);
    let (info, object) = tokio::task::spawn_blocking(encode).await??;
    host.node
        .objects
        .put_immutable(&info.id.get_object_key(), object)
        .await?;
    tracing::info!(template = %info.id, "built a template");
    Ok(info)
}

pub async fn run_program(host: &Host, command: Command) -> anyhow::Result<()> {
    let (process, mut pipe) = host.launcher.launch_process(command).await?;
    let mut output = Vec::new();
    pipe.read_to_end(&mut output).await?;
    let status = process.wait_for_exit().await?;
    ensure!(
        status.success(),
        "{status}: {}",
        String::from_utf8_lossy(&output)
    );
    Ok(())
}

fn encode_template(
    directory: &Path,
    version: MajorVersion,
) -> anyhow::Result<(TemplateInfo, Bytes)> {
    let control_file = fs::read(directory.join("global/pg_control"))?;
    let checkpoint = control_file
        .get(CONTROL_CHECKPOINT_OFFSET..)
        .unwrap_or_default();
    // The redo position of a shutdown checkpoint is the record's own start.
    let last_record_lsn = CheckPoint::decode(checkpoint)?.redo_lsn;
    let info = TemplateInfo {
        id: TemplateId::generate(),
        postgres_major_version: version,
        end: LogPoint {
            lsn: layout::get_record_end(last_record_lsn, CHECKPOINT_RECORD_BYTES),
            last_record_lsn,
            max_commit_time: Timestamp::ZERO,
        },
    };
    let envelope = TEMPLATE_FORMAT.encode(&Template {
        info,
        files: read_files(directory)?,
    });
    Ok((
        info,
        zstd::encode_all(&envelope[..], zstd::DEFAULT_COMPRESSION_LEVEL)?.into(),
    ))
}

fn read_files(directory: &Path) -> anyhow::Result<Vec<(String, Bytes)>> {
    let mut files = Vec::new();
    for name in STORED_DIRECTORIES {
        for entry in walkdir::WalkDir::new(directory.join(name)).sort_by_file_name() {
            let entry = entry?;
            // The relation cache file is derived data that WAL does not keep current.
            if entry.file_type().is_file() && entry.file_name() != "pg_internal.init" {
                let path = entry.path().strip_prefix(directory)?.display().to_string();
                files.push((path, fs::read(entry.path())?.into()));
            }
        }
    }
    Ok(files)
}
