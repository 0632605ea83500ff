//! Copies the rows of extensions' configuration tables before all others. A generated column or a
//! constraint can read them, as `ST_Transform` reads `spatial_ref_sys`, and `pg_dump` sorts by name.

use std::path::Path;

use tempfile::NamedTempFile;

use super::archive::{Archive, Entry};
use super::programs::{Session, check_output, query_lines, spawn_command};
use super::source::Source;

const LIST_EXTENSIONS: &str = "SELECT name FROM pg_available_extensions";

pub struct ExtensionTables {
    archive: Archive,
}

impl ExtensionTables {
    /// Returns the names of such tables of the extensions that the tenant can have.
    pub async fn list_names<'a>(
        source: &'a Source,
        target_url: &str,
    ) -> anyhow::Result<Vec<&'a str>> {
        let extensions = query_lines(target_url, LIST_EXTENSIONS, &[]).await?;
        let tables = source.extension_tables.iter();
        let available = tables.filter(|(_, extension)| extensions.contains(extension));
        Ok(available.map(|(table, _)| table.as_str()).collect())
    }

    /// Returns `None` without `names` or `snapshot_session`. The main dump has these rows too.
    pub async fn dump_rows(
        source_url: &str,
        source: &Source,
        target_url: &str,
        program_directory: &Path,
        names: &[&str],
        snapshot_session: Option<&Session>,
    ) -> anyhow::Result<Option<Self>> {
        if names.is_empty() || snapshot_session.is_none() {
            return Ok(None);
        }
        let file = NamedTempFile::new()?;
        let mut command =
            source.build_dump_command(program_directory, source_url, snapshot_session)?;
        command.args(names.iter().map(|name| format!("--table={name}")));
        command.args(["--data-only", "--file"]).arg(file.path());
        check_output(spawn_command(&mut command)?.wait_with_output().await?)?;
        let archive = Archive::open_file(program_directory.join("pg_restore"), file, target_url);
        Ok(Some(Self {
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
