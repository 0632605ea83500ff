//! `bunting tenant import`: streams `pg_dump` into `pg_restore` on a new tenant or an empty database.
//!
//! Both run on the user's machine, with the user's credentials for the source and the owner role on
//! the tenant. The service never learns the source's address or password.

mod archive;
mod attempts;
mod connection_url;
mod definitions;
mod encoding;
mod extension_tables;
mod generated_columns;
mod locale;
mod omissions;
mod programs;
mod progress;
mod roles;
mod rollback;
mod saved_tables;
mod sequences;
mod service_file;
mod signals;
mod source;
mod system_objects;
mod target;

use std::cell::Cell;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use api::ErrorCode;
use reqwest::Method;
use tokio::signal::unix::SignalKind;
use types::{MajorVersion, names::DEFAULT_DATABASE};

use super::{Service, branches::print_branch};
use crate::output::{Output, escape_controls};
use archive::{Archive, EntryKind};
use attempts::{
    Attempts, check_table_versions, check_unlocked_objects, has_altered_table, is_deadlock,
};
use extension_tables::ExtensionTables;
use generated_columns::read_source_checksums;
use omissions::Omissions;
use programs::{
    check_output, find_dump_directory, run_psql, spawn_command, try_extra_connection, try_script,
};
use progress::Progress;
use saved_tables::SavedTables;
use sequences::SequenceValues;
use signals::Signals;
use source::{Source, inspect_source, read_catalogs, read_object_versions};
use target::TargetDatabase;

/// Each attempt waits several seconds for a late write of the object store.
const CREATION_ATTEMPT_COUNT: u32 = 5;

/// Only the listed privilege names reach the statement, because the source supplies `privileges`.
const COPY_DATABASE_PRIVILEGES: &str = "
SELECT format('REVOKE ALL ON DATABASE %I FROM PUBLIC', current_database()) \\gexec
SELECT format('GRANT %s ON DATABASE %I TO %s', item ->> 1, current_database(), coalesce(quote_ident(item ->> 0), 'PUBLIC'))
FROM jsonb_array_elements(:'privileges') item WHERE item ->> 1 IN ('CONNECT', 'TEMPORARY', 'CREATE') \\gexec";

/// Compares names without quotes, because the keywords that need them differ between versions.
const REVOKE_FROM_PUBLIC: &str = "
SET search_path = pg_catalog;
SELECT format('REVOKE ALL ON %s %s FROM PUBLIC', kind, identity) FROM (
  SELECT 'ROUTINE', tableoid, oid, proowner FROM pg_proc UNION ALL SELECT 'SCHEMA', tableoid, oid, nspowner FROM pg_namespace
) objects (kind, catalog_id, id, role_id), pg_identify_object(catalog_id, id, 0)
WHERE pg_has_role(role_id, 'USAGE') AND :'names'::jsonb ? replace(identity, '\"', '') \\gexec";

/// `FROM CURRENT` keeps the quoting of a list such as `search_path`.
const COPY_SETTING: &str = "
SELECT pg_catalog.format('ALTER DATABASE %I SET %I FROM CURRENT', pg_catalog.current_database(), :'name')
FROM pg_catalog.set_config(:'name', :'value', false) \\gexec";

const SET_OWNER_SEARCH_PATH: &str = "
SELECT pg_catalog.format('ALTER ROLE CURRENT_USER IN DATABASE %I SET search_path FROM CURRENT', pg_catalog.current_database())
FROM pg_catalog.set_config('search_path', :'value', false) \\gexec";

#[derive(clap::Args)]
pub struct ImportOptions {
    name: String,
    /// The source; its password may also come from PGPASSWORD or ~/.pgpass
    #[arg(long, value_name = "POSTGRES_URL")]
    from: String,
    /// The new tenant's major version, 15 or 18 [default: the newest that the cluster has]
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["database", "branch"])]
    postgres_version: Option<MajorVersion>,
    /// Import into this empty or new database of an existing tenant [default with a tenant's token: app]
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    database: Option<String>,
    /// Import into this branch of an existing tenant [default: main]
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// The encoding of the text in a SQL_ASCII source, such as LATIN1 or WIN1252 [default: UTF8]
    #[arg(long, value_name = "ENCODING")]
    source_encoding: Option<String>,
    /// Sort text by this ICU locale, such as en-US, or with C by code point [default: as the source does]
    #[arg(long, value_name = "LOCALE")]
    collation: Option<String>,
    /// Omit and list the tables, views, functions and other objects that a tenant cannot create, and accept the other listed differences
    #[arg(long)]
    skip_unsupported: bool,
}

pub async fn import_tenant(
    service: &Service,
    options: ImportOptions,
    output: Output,
) -> anyhow::Result<()> {
    let source_url = options.from.trim();
    if !["postgresql://", "postgres://"]
        .iter()
        .any(|scheme| source_url.starts_with(scheme))
    {
        bail!(
            ErrorCode::InvalidValue
                .with_message("--from must be a URL such as postgresql://USER@HOST/DATABASE")
        );
    }
    let mut source = inspect_source(source_url, options.source_encoding.as_deref())
        .await
        .context("cannot read the source")?;
    let locale = source
        .locale
        .choose_target(&source.encoding.text_encoding, options.collation.as_deref())?;
    let signals = Signals::install_handlers()?;
    let (branch, is_new_tenant) = open_branch(service, &options).await?;
    let mut target = TargetDatabase::new(
        &branch,
        options.database.as_deref().unwrap_or(DEFAULT_DATABASE),
    )?;
    let mut progress = Progress::new(source.estimated_row_count);
    let copy = async {
        let (source_version, target_version) =
            (source.major_version, branch.postgres_major_version);
        ensure!(
            source_version <= target_version,
            "the source runs PostgreSQL {source_version}, and a dump of it cannot be loaded into PostgreSQL {target_version}"
        );
        let program_directory = find_dump_directory(source_version..=target_version)?;
        let target_url = target.create_staging_database(&locale).await?;
        if let Some(roles) = roles::read_inherited_roles(&target_url).await? {
            let encoding = std::mem::take(&mut source.encoding);
            source = read_catalogs(source_url, encoding, &roles).await?;
        }
        let mut notes =
            check_undumped_properties(&source, &target_url, options.skip_unsupported).await?;
        roles::copy_roles(&source, &target_url, is_new_tenant).await?;
        let (copy_notes, omission_note) = copy_database(
            source_url,
            &source,
            &target_url,
            &program_directory,
            options.skip_unsupported,
            &mut progress,
        )
        .await?;
        let (grants, role_notes) =
            roles::FinalGrants::prepare_copy(&source, &target_url, &target).await?;
        notes.extend([copy_notes, role_notes, source.list_differences()].concat());
        notes.extend(omission_note);
        Ok((notes, grants))
    };
    let mut result = signals.run_cancellable(copy).await;
    progress.bar.finish_and_clear();
    if let Ok((notes, grants)) = &mut result {
        let publish = async {
            rollback::check_same_branch(service, &branch).await?;
            target.check_same_server().await?;
            grants.commit_with_copy(&target).await
        };
        match publish.await {
            Ok(note) => notes.extend(note),
            // The copy is complete, and the user can rename it. Its policies rely on its memberships.
            Err(error)
                if !is_new_tenant
                    && !grants.has_changes
                    && target.check_same_server().await.is_ok() =>
            {
                return Err(error);
            }
            Err(error) => result = Err(error),
        }
    }
    match result {
        Ok((notes, _)) => {
            notes
                .iter()
                .chain(&locale.note)
                .for_each(|note| eprintln!("note: {note}"));
            print_branch(&branch, output)
        }
        Err(error) if is_new_tenant => {
            let outcome =
                rollback::delete_new_tenant(service, &branch, &mut target, &source.roles).await;
            Err(error.context(format!("the import failed, and {outcome}")))
        }
        Err(error) => {
            let removal = async {
                target.drop_staging_database().await?;
                rollback::check_same_branch(service, &branch).await
            };
            Err(error.context(match removal.await {
                Ok(()) => "the import failed".to_owned(),
                Err(cause) => {
                    format!("the import failed, and its database import_* may remain ({cause})")
                }
            }))
        }
    }
}

fn format_note(message: &str, items: &[String]) -> Option<String> {
    (!items.is_empty()).then(|| format!("{message}: {}", escape_controls(&items.join(", "))))
}

/// Fails if there are `items` to which `message` applies. With `skip_unsupported`, returns a note instead.
fn check_difference(
    message: &str,
    items: &[String],
    remedy: &str,
    skip_unsupported: bool,
) -> anyhow::Result<Option<String>> {
    match format_note(message, items) {
        Some(note) if !skip_unsupported => {
            bail!("{note}. {remedy}, or pass --skip-unsupported to accept the difference")
        }
        note => Ok(note),
    }
}

/// Checks the properties of the source that no dump contains, and returns notes on the accepted ones.
async fn check_undumped_properties(
    source: &Source,
    target_url: &str,
    skip_unsupported: bool,
) -> anyhow::Result<Vec<String>> {
    let differences = [
        (
            "a tenant cannot create or alter these system objects as the source has",
            &system_objects::list_missing_objects(source, target_url).await?,
            "Define them in another schema of the source",
        ),
        (
            "a tenant has no BYPASSRLS, so policies can hide rows from these roles",
            &source.exempt_roles,
            "Replace that attribute by policies in the source",
        ),
        (
            "\"$user\" in search_path names another schema once owner runs these objects",
            &source.user_schema_dependents,
            "Name the schemas with ALTER FUNCTION ... SET search_path in the source",
        ),
    ];
    let notes = differences
        .into_iter()
        .map(|(message, items, remedy)| check_difference(message, items, remedy, skip_unsupported));
    notes.filter_map(Result::transpose).collect()
}

/// Returns the target branch, and whether this call has created its tenant.
async fn open_branch(
    service: &Service,
    options: &ImportOptions,
) -> anyhow::Result<(api::Branch, bool)> {
    if options.database.is_none() && options.branch.is_none() {
        let request = api::CreateTenant {
            name: options.name.clone(),
            postgres_version: options.postgres_version.map(u32::from),
        };
        let has_code = |error: &anyhow::Error, code| {
            error
                .downcast_ref()
                .is_some_and(|it: &api::ApiError| it.code == code)
        };
        match service
            .call_repeatedly(Method::POST, &["tenants"], &request, CREATION_ATTEMPT_COUNT)
            .await
        {
            // The token is a tenant's.
            Err(error)
                if has_code(&error, ErrorCode::Forbidden) && request.postgres_version.is_none() => {
            }
            Err(error) if has_code(&error, ErrorCode::Unavailable) => {
                return Err(error.context(format!(
                    "the empty tenant {} may still be created; if it exists later, repeat the import with --database {DEFAULT_DATABASE}",
                    options.name
                )));
            }
            result => return Ok((result?, true)),
        }
    }
    let branch = options.branch.as_deref().unwrap_or(api::DEFAULT_BRANCH);
    let path = ["tenants", &options.name, "branches", branch, "url"];
    Ok((service.get_resource(&path).await?, false))
}

/// Returns notes on how the copy differs from the source, and the note on omitted objects.
async fn copy_database(
    source_url: &str,
    source: &Source,
    target_url: &str,
    program_directory: &Path,
    skip_unsupported: bool,
    progress: &mut Progress,
) -> anyhow::Result<(Vec<String>, Option<String>)> {
    let privileges = serde_json::to_string(&source.database_privileges)?;
    run_psql(
        target_url,
        COPY_DATABASE_PRIVILEGES,
        &[("privileges", &privileges)],
    )
    .await?;
    let mut attempts = Attempts::default();
    let (archive, mut omissions, mut notes) = loop {
        let attempt = copy_objects(
            source_url,
            source,
            target_url,
            program_directory,
            skip_unsupported,
            progress,
            &mut attempts,
        );
        if let Some(copy) = attempt.await? {
            break copy;
        }
    };
    progress.start_step("Analyzing tables");
    run_psql(target_url, "ANALYZE", &[]).await?;
    if !source.materialized_views.is_empty() {
        progress.start_step("Refreshing materialized views");
    }
    refresh_views(source, target_url, &archive, &mut omissions).await?;
    progress.start_step("Copying privileges");
    // Forced row security applies to the owner role, so it is enabled after the refresh.
    let entries = omissions.select_entries(&archive, &[EntryKind::RowSecurity]);
    archive.restore_definitions(target_url, &entries).await?;
    // The owner role may not make every grant, such as one on a system function.
    let entries = omissions.select_entries(&archive, &[EntryKind::Privileges]);
    let (failures, warnings) = archive.try_definitions(target_url, &entries, &[]).await?;
    omissions.add_entries(&archive, failures);
    notes.extend(format_note(
        "owner cannot change the privileges on objects of PostgreSQL or of an extension",
        &Vec::from_iter(warnings),
    ));
    // An omitted or rejected entry also holds the object's REVOKE statements.
    let names = serde_json::to_string(&source.private_objects)?;
    run_psql(target_url, REVOKE_FROM_PUBLIC, &[("names", &names)]).await?;
    Ok((notes, omissions.format_note(&archive)))
}

/// Returns notes on the settings that were not copied unchanged.
async fn copy_settings(source: &Source, target_url: &str) -> anyhow::Result<Vec<String>> {
    let mut notes = Vec::new();
    for (name, value) in &source.settings {
        let variables = [("name", name.as_str()), ("value", value.as_str())];
        if let Some(error) = try_script(target_url, COPY_SETTING, &variables).await? {
            notes.push(format!("the setting {name:?} was not copied: {error}"));
        }
    }
    if let [path] = &source.owner_search_paths[..] {
        run_psql(target_url, SET_OWNER_SEARCH_PATH, &[("value", path)]).await?;
        notes.extend(format_note(
            "the sessions of owner have the search_path of the role that it replaces",
            &source.owner_search_paths,
        ));
    }
    Ok(notes)
}

/// Copies the schema and the rows from one snapshot. Unsupported objects are found before any row
/// is loaded. Returns `None`, with the target unchanged, if the snapshot may miss rows.
async fn copy_objects(
    source_url: &str,
    source: &Source,
    target_url: &str,
    program_directory: &Path,
    skip_unsupported: bool,
    progress: &mut Progress,
    attempts: &mut Attempts,
) -> anyhow::Result<Option<(Archive, Omissions, Vec<String>)>> {
    let extension_table_names = ExtensionTables::list_names(source, target_url).await?;
    let versions = &read_object_versions(source_url).await?;
    let sequences = &SequenceValues::read_values(source_url, source).await?;
    let (mut saved_tables, mut snapshot_session) = (SavedTables::new()?, None);
    if source.has_generated_columns
        || !extension_table_names.is_empty()
        || attempts.has_relations_to_save()
    {
        snapshot_session = match saved_tables
            .export_snapshot(source_url, source, attempts)
            .await
        {
            Err(cause) if is_deadlock(&cause) => {
                return attempts.count_failure(cause).map(|()| None);
            }
            result => result?,
        };
    }
    let (saved_tables, session) = (&saved_tables, snapshot_session.as_ref());
    let extension_tables = ExtensionTables::dump_rows(
        source_url,
        source,
        target_url,
        program_directory,
        &extension_table_names,
        session,
    )
    .await?;
    let mut dump =
        spawn_command(&mut source.build_dump_command(program_directory, source_url, session)?)?;
    let mut stream = dump.stdout.take().expect("stdout is piped");
    let restore_attempts = &mut *attempts;
    let is_target_unchanged = &Cell::new(true);
    let restore = async move {
        let archive = Archive::read_contents(
            program_directory.join("pg_restore"),
            &mut stream,
            target_url,
        )
        .await?;
        let mut result = Ok(());
        if let Some(session) = snapshot_session.take_if(|_| !source.has_generated_columns) {
            session.close_connection().await?;
        } else if let Some(session) = &mut snapshot_session {
            result = generated_columns::lock_source_tables(session, &archive, saved_tables).await;
            if result.is_err() {
                let ids =
                    try_extra_connection(generated_columns::list_contended_tables(source_url))
                        .await;
                restore_attempts.record_contended_tables(&archive, &ids.unwrap_or_default());
            }
        }
        let current_versions = try_extra_connection(read_object_versions(source_url)).await;
        let mut later_sequences = SequenceValues::default();
        if let Some(current) = &current_versions {
            source.check_inspected_objects(&archive, current)?;
            result = result.and(check_table_versions(
                &archive,
                [versions, current],
                saved_tables,
            ));
            if result.is_ok() && archive.iter_sequence_ids().next().is_some() {
                later_sequences = SequenceValues::read_values(source_url, source).await?;
                result = sequences.check_later_values(&later_sequences, &archive, saved_tables);
            }
        }
        if let Err(cause) = result {
            restore_attempts.record_failure(
                cause,
                &archive,
                current_versions.as_ref().unwrap_or(versions),
            )?;
            return Ok(None);
        }
        is_target_unchanged.set(false);
        let mut notes = Vec::new();
        let mut omissions = Omissions::new(&archive, source);
        let kinds = [
            EntryKind::Essential,
            EntryKind::Auxiliary,
            EntryKind::Comment,
        ];
        let entries = omissions.select_entries(&archive, &kinds);
        let (failures, _) = archive
            .try_definitions(target_url, &entries, &["--section=pre-data"])
            .await?;
        omissions.add_entries(&archive, failures);
        if skip_unsupported {
            omissions.check_placeholder_views(&archive)?;
            omissions.check_restrictive_policies(&archive, source)?;
        } else {
            omissions.check_essential_entries(&archive)?;
        }
        notes.extend(roles::check_system_privileges(source, target_url, skip_unsupported).await?);
        // A function in a generated column, an index or a materialized view can depend on the settings.
        notes.extend(copy_settings(source, target_url).await?);
        let mut entries = omissions.select_entries(&archive, &kinds);
        if let Some(tables) = extension_tables {
            tables.restore_rows(target_url, &mut entries).await?;
        }
        let rejected_ids = saved_tables
            .try_restore_rows(source, target_url, &mut entries)
            .await?;
        let read_checksums = async {
            if snapshot_session.is_none() {
                return Ok(None);
            }
            read_source_checksums(
                source_url,
                source,
                snapshot_session,
                &archive,
                &omissions,
                saved_tables,
            )
            .await
            .map(Some)
        };
        let restore_data = async {
            archive
                .restore_data(
                    target_url,
                    &entries,
                    rejected_ids.is_empty(),
                    stream,
                    progress,
                )
                .await?;
            if rejected_ids.is_empty() {
                return Ok(());
            }
            for id in rejected_ids {
                saved_tables.restore_table(source, target_url, id).await?;
            }
            archive.restore_post_data(target_url, &entries).await
        };
        let ((), checksums) = tokio::try_join!(restore_data, read_checksums)?;
        saved_tables.restore_sequences(target_url, &entries).await?;
        sequences
            .advance_copies(&later_sequences, target_url, &entries, saved_tables)
            .await?;
        anyhow::Ok(Some((
            archive,
            omissions,
            current_versions,
            checksums,
            notes,
        )))
    };
    // A change while the target builds its indexes is harmless.
    let finish_dump = async {
        let output = dump.wait_with_output().await;
        (
            output,
            try_extra_connection(read_object_versions(source_url)).await,
        )
    };
    let ((dumped, last_versions), restored) = tokio::join!(finish_dump, restore);
    let dumped = dumped?;
    // SIGPIPE means that the restore ended first: it failed, or the remaining rows are omitted.
    if dumped.status.signal() != Some(SignalKind::pipe().as_raw_value()) {
        match check_output(dumped) {
            // `pg_dump` writes nothing before it has its locks.
            Err(cause) if is_deadlock(&cause) && cause.to_string().contains("LOCK TABLE") => {
                return attempts.count_failure(cause).map(|()| None);
            }
            Err(_) if matches!(restored, Ok(None)) => return Ok(None),
            Err(cause)
                if is_target_unchanged.get()
                    && last_versions
                        .as_ref()
                        .is_some_and(|last| has_altered_table([versions, last])) =>
            {
                return attempts.count_failure(cause).map(|()| None);
            }
            result => result.map_err(|error| source.encoding.add_hint(error))?,
        };
    }
    let Some((archive, omissions, locked_versions, checksums, mut notes)) = restored? else {
        return Ok(None);
    };
    let current = &match last_versions {
        Some(versions) => versions,
        None => read_object_versions(source_url).await?,
    };
    check_unlocked_objects([versions, current], locked_versions.as_ref())
        .context("the copy may have wrong values; repeat the import")?;
    if locked_versions.is_none() {
        source.check_inspected_objects(&archive, current)?;
        check_table_versions(&archive, [versions, current], saved_tables)
            .context("the copy may lack rows; allow the role in --from one more connection, and repeat the import")?;
    }
    if source.has_generated_columns {
        let checksums = match checksums {
            Some(checksums) => checksums,
            None => {
                read_source_checksums(source_url, source, None, &archive, &omissions, saved_tables)
                    .await?
            }
        };
        notes.extend(check_difference(
            "the tenant computes other values than the source stores for these generated columns",
            &generated_columns::list_changed_columns(target_url, &checksums).await?,
            "If the source's values are outdated, recompute them there with an UPDATE. If the tenant's version, \
             encoding or collation changes them, keep them with ALTER TABLE ... DROP EXPRESSION in the source",
            skip_unsupported,
        )?);
    }
    Ok(Some((archive, omissions, notes)))
}

/// Populates the materialized views in dependency order. A view whose query fails stays unpopulated.
async fn refresh_views(
    source: &Source,
    target_url: &str,
    archive: &Archive,
    omissions: &mut Omissions,
) -> anyhow::Result<()> {
    for entry in omissions.select_entries(archive, &[EntryKind::ViewData]) {
        if omissions.contains_entry(entry.id) {
            continue;
        }
        let view = source
            .materialized_views
            .get(&entry.object_id)
            .with_context(|| {
                format!(
                    "the source's schema changed during the import: {} is new",
                    entry.format_name()
                )
            })?;
        let script = "REFRESH MATERIALIZED VIEW :view; ANALYZE :view";
        if let Some(message) =
            roles::try_script_with_memberships(source, target_url, script, &[("view", view)])
                .await?
        {
            omissions.add_entries(archive, [(entry.id, message)]);
        }
    }
    Ok(())
}
