//! Fills the staging database: definitions, rows, indexes, materialized views, and then privileges.

use std::path::Path;

use anyhow::Context;

use super::archive::{Archive, EntryKind};
use super::differences::{check_difference, format_note, report_unlogged_relations};
use super::omissions::Omissions;
use super::programs::run_psql;
use super::progress::Progress;
use super::settings::copy_settings;
use super::snapshot::Snapshot;
use super::source::Source;
use super::{generated_columns, roles, rows, sequences};

const DEFINITION_KINDS: [EntryKind; 3] = [
    EntryKind::Essential,
    EntryKind::Auxiliary,
    EntryKind::Comment,
];

/// Only the listed privilege names reach the statement, because the source supplies `privileges`.
const COPY_DATABASE_PRIVILEGES: &str = "
SELECT format('REVOKE ALL ON DATABASE %I FROM PUBLIC', current_database()) \\gexec
SELECT format('GRANT %s ON DATABASE %I TO %s', item ->> 1, current_database(), coalesce(quote_ident(item ->> 0), 'PUBLIC'))
FROM jsonb_array_elements(:'privileges') item WHERE item ->> 1 IN ('CONNECT', 'TEMPORARY', 'CREATE') \\gexec";

/// Each of `count` sessions takes every `count`th table. A partitioned table covers its partitions.
const ANALYZE_SHARE: &str = "SELECT 'ANALYZE ' || id::regclass FROM (
  SELECT oid AS id, row_number() OVER (ORDER BY oid) AS number FROM pg_class
  WHERE relkind IN ('r', 'p') AND NOT relispartition AND oid >= 16384 AND pg_has_role(relowner, 'USAGE')
) tables WHERE number % :count = :index \\gexec";

/// Compares names without quotes, because the keywords that need them differ between versions.
const REVOKE_FROM_PUBLIC: &str = "
SET search_path = pg_catalog;
SELECT format('REVOKE ALL ON %s %s FROM PUBLIC', kind, identity) FROM (
  SELECT 'ROUTINE', tableoid, oid, proowner FROM pg_proc UNION ALL SELECT 'SCHEMA', tableoid, oid, nspowner FROM pg_namespace
) objects (kind, catalog_id, id, role_id), pg_identify_object(catalog_id, id, 0)
WHERE pg_has_role(role_id, 'USAGE') AND :'names'::jsonb ? replace(identity, '\"', '') \\gexec";

pub struct CopyOutcome {
    /// How the copy differs from the source.
    pub notes: Vec<String>,
    pub omission_note: Option<String>,
    /// With `--follow`, the output of `pg_follow::READ_SNAPSHOT_POSITION`.
    pub position: String,
}

pub async fn copy_database(
    source: &Source,
    target_url: &str,
    program_directory: &Path,
    options: &super::ImportOptions,
    progress: &Progress,
) -> anyhow::Result<CopyOutcome> {
    let (skip_unsupported, job_count) = (options.skip_unsupported, options.jobs.into());
    let privileges = serde_json::to_string(&source.database_privileges)?;
    run_psql(
        target_url,
        COPY_DATABASE_PRIVILEGES,
        &[("privileges", &privileges)],
    )
    .await?;
    let (mut snapshot, archive) =
        Snapshot::open(source, target_url, program_directory, progress).await?;
    let mut position = String::new();
    if options.follow {
        let output = snapshot
            .session
            .run_script(pg_follow::READ_SNAPSHOT_POSITION, &[]);
        position = String::from_utf8(output.await?)?;
    }
    let mut omissions = create_schema(source, target_url, &archive, skip_unsupported).await?;
    let mut notes =
        Vec::from_iter(roles::check_system_privileges(source, target_url, skip_unsupported).await?);
    // A function in a generated column, an index or a materialized view can depend on the settings.
    notes.extend(copy_settings(source, target_url).await?);
    let entries = omissions.select_entries(&archive, &DEFINITION_KINDS);
    let tables = entries.iter().filter(|entry| entry.is_table_data());
    let table_ids = Vec::from_iter(tables.map(|entry| entry.object_id));
    let checksums = copy_data(
        source, snapshot, target_url, &table_ids, job_count, progress,
    )
    .await?;
    if archive
        .entries
        .iter()
        .any(|it| it.kind == EntryKind::Import)
    {
        sequences::resume_stopped_sequences(&source.url, target_url).await?;
    }
    progress.start_step("Building indexes and constraints");
    archive
        .restore_post_data(target_url, &entries, job_count)
        .await?;
    // A checksum depends on its table's primary key.
    if let Some(checksums) = checksums {
        notes.extend(check_difference(
            "the tenant computes other values than the source stores for these generated columns",
            &generated_columns::list_changed_columns(target_url, &checksums).await?,
            "If the source's values are outdated, recompute them there with an UPDATE. If the tenant's version, \
             encoding or collation changes them, keep them with ALTER TABLE ... DROP EXPRESSION in the source",
            skip_unsupported,
        )?);
    }
    notes.extend(format_note(
        "these sequences have not passed every key of their columns, as in the source at the snapshot; advance them with setval",
        &sequences::list_lagging_sequences(target_url).await?,
    ));
    notes.extend(report_unlogged_relations(source, target_url).await?);
    progress.start_step("Analyzing tables");
    let count = job_count.min(table_ids.len() / 2 + 1);
    let analyze = async |index| {
        let (index, count) = (usize::to_string(&index), count.to_string());
        run_psql(
            target_url,
            ANALYZE_SHARE,
            &[("index", &index), ("count", &count)],
        )
        .await
    };
    futures::future::try_join_all((0..count).map(analyze)).await?;
    if !source.materialized_views.is_empty() {
        progress.start_step("Refreshing materialized views");
    }
    refresh_views(source, target_url, &archive, &mut omissions).await?;
    progress.start_step("Copying privileges");
    notes.extend(copy_privileges(source, target_url, &archive, &mut omissions).await?);
    Ok(CopyOutcome {
        notes,
        omission_note: omissions.format_note(&archive),
        position,
    })
}

/// Creates what the rows need, and so finds the unsupported objects before any row is loaded.
async fn create_schema(
    source: &Source,
    target_url: &str,
    archive: &Archive,
    skip_unsupported: bool,
) -> anyhow::Result<Omissions> {
    let mut omissions = Omissions::new(archive, source);
    let entries = omissions.select_entries(archive, &DEFINITION_KINDS);
    let (failures, _) = archive
        .try_definitions(target_url, &entries, &["--section=pre-data"])
        .await?;
    omissions.add_entries(archive, failures);
    if skip_unsupported {
        omissions.check_placeholder_views(archive)?;
        omissions.check_restrictive_policies(archive, source)?;
    } else {
        omissions.check_essential_entries(archive)?;
    }
    Ok(omissions)
}

/// Copies the sequences' values, the tables `table_ids` and the large objects, and closes `snapshot`.
/// Returns the checksums of the source's generated columns, if it has any.
async fn copy_data(
    source: &Source,
    mut snapshot: Snapshot,
    target_url: &str,
    table_ids: &[u32],
    job_count: usize,
    progress: &Progress,
) -> anyhow::Result<Option<Vec<u8>>> {
    let copied = rows::copy_rows(
        source,
        &mut snapshot,
        target_url,
        table_ids,
        job_count,
        progress,
    )
    .await;
    copied.map_err(|error| source.encoding.add_hint(error))?;
    let values = snapshot.sequence_values.iter();
    let values = values.map(|value| (&snapshot.contents.relations[&value.id], value));
    sequences::set_values(target_url, &Vec::from_iter(values)).await?;
    if !source.has_generated_columns {
        return snapshot.close().await.map(|()| None);
    }
    let checksums =
        generated_columns::read_source_checksums(&mut snapshot.session, table_ids).await?;
    snapshot.close().await?;
    Ok(Some(checksums))
}

/// Returns a note on the grants that had no effect.
async fn copy_privileges(
    source: &Source,
    target_url: &str,
    archive: &Archive,
    omissions: &mut Omissions,
) -> anyhow::Result<Option<String>> {
    // Forced row security applies to the owner role, so it is enabled after the refresh.
    let entries = omissions.select_entries(archive, &[EntryKind::RowSecurity]);
    archive.restore_definitions(target_url, &entries).await?;
    // The owner role may not make every grant, such as one on a system function.
    let entries = omissions.select_entries(archive, &[EntryKind::Privileges]);
    let (failures, warnings) = archive.try_definitions(target_url, &entries, &[]).await?;
    omissions.add_entries(archive, failures);
    // An omitted or rejected entry also holds the object's REVOKE statements.
    let names = serde_json::to_string(&source.private_objects)?;
    run_psql(target_url, REVOKE_FROM_PUBLIC, &[("names", &names)]).await?;
    Ok(format_note(
        "owner cannot change the privileges on objects of PostgreSQL or of an extension",
        &Vec::from_iter(warnings),
    ))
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
