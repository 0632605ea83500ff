//! Copies the rows of extensions' configuration tables before all others. A generated column or a
//! constraint can read them, as `ST_Transform` reads `spatial_ref_sys`, and `pg_dump` sorts by name.

use std::path::Path;

use tempfile::NamedTempFile;

use super::archive::{Archive, Entry};
use super::programs::{
    Session, check_output, is_connection_limit_error, query_lines, spawn_command,
};
use super::source::Source;

const LIST_EXTENSIONS: &str = "SELECT name FROM pg_available_extensions";

pub struct ExtensionTables {
    /// Its output is the ID of the archive's snapshot, which the main dump must use too.
    pub snapshot_session: Session,
    archive: Archive,
}

impl ExtensionTables {
    /// Returns `None` if no extension that the tenant can have has such a table, or if the
    /// source allows no second connection. The main dump has these rows too.
    pub async fn dump_rows(
        source_url: &str,
        source: &Source,
        target_url: &str,
        program_directory: &Path,
    ) -> anyhow::Result<Option<Self>> {
        let extensions = query_lines(target_url, LIST_EXTENSIONS, &[]).await?;
        let arguments: Vec<String> = source
            .extension_tables
            .iter()
            .filter(|(_, extension)| extensions.contains(extension))
            .map(|(table, _)| format!("--table={table}"))
            .collect();
        if arguments.is_empty() {
            return Ok(None);
        }
        let snapshot_session = Session::export_snapshot(source_url).await?;
        let file = NamedTempFile::new()?;
        let mut command =
            source.build_dump_command(program_directory, source_url, Some(&snapshot_session));
        command.args(arguments).args(["--data-only", "--file"]);
        let dumped = check_output(
            spawn_command(command.arg(file.path()))?
                .wait_with_output()
                .await?,
        );
        if let Err(error) = &dumped
            && is_connection_limit_error(error)
        {
            snapshot_session.close_connection().await?;
            return Ok(None);
        }
        dumped?;
        let archive = Archive::open_file(program_directory.join("pg_restore"), file, target_url);
        Ok(Some(Self {
            snapshot_session,
            archive: archive.await?,
        }))
    }

    /// Restores those of the main archive's `entries` that this archive has too, and removes them.
    pub async fn restore_rows(
        &self,
        target_url: &str,
        entries: &mut Vec<&Entry>,
    ) -> anyhow::Result<()> {
        let mut selected = Vec::new();
        for entry in &self.archive.entries {
            let is_same =
                |other: &&Entry| other.object_id == entry.object_id && other.text == entry.text;
            if let Some(index) = entries.iter().position(is_same)
                && entry.is_table_data()
            {
                entries.remove(index);
                selected.push(entry);
            }
        }
        self.archive
            .restore_definitions(target_url, &selected)
            .await
    }
}
