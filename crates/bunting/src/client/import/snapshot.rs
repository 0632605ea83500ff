//! Opens one snapshot of the source, together with a dump of the schema that it has.
//!
//! `pg_dump` takes its snapshot before its locks, and that snapshot sees no row of a table that is rewritten
//! in between. So it supplies only definitions. One later session locks the tables, then takes its snapshot,
//! and reads every row. The catalogs must be equal before the dump and in that snapshot.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::archive::Archive;
use super::catalog_versions::{CatalogVersions, READ_CATALOG_VERSIONS};
use super::programs::format_array;
use super::progress::Progress;
use super::sequences::SequenceValue;
use super::session::Session;
use super::source::{READ_ACCESS_VERSIONS, Source};

const SCHEMA_CHANGE_COUNT_MAX: u32 = 20;
const LOCK_RETRY_TIMEOUT: Duration = Duration::from_secs(600);

/// The SQLSTATEs of `lock_not_available` and `deadlock_detected`.
const LOCK_ERROR_CODES: [&str; 2] = ["55P03", "40P01"];

const LOCK_TABLES: &str = concat!(
    include_str!("dump_settings.sql"),
    include_str!("lock_tables.sql")
);

const READ_CONTENTS: &str = r"\encoding UTF8
SELECT convert_from(convert(convert_to(json_build_object(
  'has_large_objects', EXISTS (SELECT FROM pg_largeobject_metadata),
  'relations', coalesce(json_object_agg(c.oid, json_build_object(
    'schema_name', nspname, 'name', relname, 'is_configuration', c.oid IN (SELECT unnest(extconfig) FROM pg_extension),
    'block_count', CASE WHEN relkind = 'r' THEN pg_relation_size(c.oid) / current_setting('block_size')::int ELSE 0 END,
    'columns', ARRAY(
      SELECT attname FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        AND coalesce(to_json(a) ->> 'attgenerated', '') = '' ORDER BY attnum))), '{}')
)::text, getdatabaseencoding()), :'encoding', 'UTF8'), 'UTF8')
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (:'table_ids') OR relkind = 'S' AND relpersistence <> 't';
\encoding SQL_ASCII";

/// Names have no quotes.
#[derive(Deserialize, Serialize)]
pub struct Relation {
    schema_name: String,
    name: String,
    /// Without the generated ones.
    pub columns: Vec<String>,
    #[serde(default)]
    pub block_count: u32,
    /// It belongs to an extension.
    pub is_configuration: bool,
}

#[derive(Deserialize)]
pub struct Contents {
    /// The tables and sequences, by OID.
    pub relations: BTreeMap<u32, Relation>,
    pub has_large_objects: bool,
}

pub struct Snapshot {
    /// In the snapshot's transaction, with a lock on every table of the archive.
    pub session: Session,
    pub contents: Contents,
    pub sequence_values: Vec<SequenceValue>,
    versions: CatalogVersions,
}

enum AttemptError {
    LockTimeout(anyhow::Error),
    SchemaChange(anyhow::Error),
    Other(anyhow::Error),
}

impl<T: Into<anyhow::Error>> From<T> for AttemptError {
    fn from(error: T) -> Self {
        Self::Other(error.into())
    }
}

impl Snapshot {
    /// Changes nothing in the target.
    pub async fn open(
        source: &Source,
        target_url: &str,
        program_directory: &Path,
        progress: &Progress,
    ) -> anyhow::Result<(Self, Archive)> {
        let (mut change_count, mut deadline) = (0, None);
        loop {
            let earlier = CatalogVersions::read_from(&source.url).await?;
            let cause = match Self::try_open(source, target_url, program_directory, &earlier).await
            {
                Ok((mut snapshot, archive)) => {
                    let versions = snapshot
                        .session
                        .run_script(READ_ACCESS_VERSIONS, &[])
                        .await?;
                    source
                        .check_inspected_objects(&archive, &serde_json::from_slice(&versions)?)?;
                    return Ok((snapshot, archive));
                }
                Err(AttemptError::LockTimeout(cause)) => {
                    let deadline = *deadline.get_or_insert_with(|| {
                        progress.print_message("Waiting for locks on the source's tables");
                        Instant::now() + LOCK_RETRY_TIMEOUT
                    });
                    if Instant::now() < deadline {
                        continue;
                    }
                    return Err(cause.context(format!(
                        "the source's tables could not be locked together within {LOCK_RETRY_TIMEOUT:?}; \
                         pause the jobs that truncate or alter them, and repeat the import"
                    )));
                }
                Err(AttemptError::SchemaChange(cause)) => cause,
                // A statement fails if an object that it names has been dropped or renamed.
                Err(AttemptError::Other(cause)) => {
                    match CatalogVersions::read_from(&source.url).await {
                        Ok(later) if earlier.check_same_schema(&later).is_err() => cause,
                        _ => return Err(source.encoding.add_hint(cause)),
                    }
                }
            };
            change_count += 1;
            if change_count == SCHEMA_CHANGE_COUNT_MAX {
                return Err(cause.context(format!(
                    "the source's schema changed while the import started, in each of {SCHEMA_CHANGE_COUNT_MAX} attempts; \
                     pause the jobs that change it, and repeat the import"
                )));
            }
        }
    }

    async fn try_open(
        source: &Source,
        target_url: &str,
        program_directory: &Path,
        earlier: &CatalogVersions,
    ) -> Result<(Self, Archive), AttemptError> {
        // `pg_dump` prints the statement, but no SQLSTATE.
        let archive = match Archive::dump_definitions(source, program_directory, target_url).await {
            Err(cause)
                if cause.to_string().contains("LOCK TABLE") && source.may_read_all_tables =>
            {
                return Err(AttemptError::LockTimeout(cause));
            }
            result => result?,
        };
        let variables = [
            ("table_ids", &*format_array(archive.iter_table_ids())),
            ("sequence_ids", &format_array(archive.iter_sequence_ids())),
            ("encoding", &source.encoding.text_encoding),
            ("dump_encoding", source.encoding.get_dump_encoding()),
        ];
        let mut session = match Session::open(&source.url, LOCK_TABLES, &variables).await {
            Err(cause)
                if LOCK_ERROR_CODES
                    .iter()
                    .any(|it| cause.to_string().contains(it)) =>
            {
                return Err(AttemptError::LockTimeout(cause));
            }
            result => result?,
        };
        let snapshot = Self {
            sequence_values: serde_json::from_str(&session.output)?,
            versions: serde_json::from_slice(
                &session.run_script(READ_CATALOG_VERSIONS, &[]).await?,
            )?,
            contents: serde_json::from_slice(&session.run_script(READ_CONTENTS, &[]).await?)?,
            session,
        };
        if let Err(cause) = snapshot.check_definitions(earlier, &archive) {
            snapshot.session.close_connection().await?;
            return Err(AttemptError::SchemaChange(cause));
        }
        Ok((snapshot, archive))
    }

    /// `earlier` is from before the dump of `archive`.
    fn check_definitions(
        &self,
        earlier: &CatalogVersions,
        archive: &Archive,
    ) -> anyhow::Result<()> {
        earlier.check_same_schema(&self.versions)?;
        self.versions.check_dumped_relations(archive)?;
        for sequence in &self.sequence_values {
            ensure!(
                self.versions.get_file_number(sequence.id) == Some(sequence.file_number),
                "the sequence with OID {} was restarted",
                sequence.id
            );
        }
        Ok(())
    }

    /// Releases the locks. Fails if a definition has changed by which a `COPY` has formatted values.
    pub async fn close(mut self) -> anyhow::Result<()> {
        let script = format!("ROLLBACK; {READ_CATALOG_VERSIONS}");
        let output = self.session.run_script(&script, &[]).await;
        let later = serde_json::from_slice(&output.context("cannot read the source's catalogs")?)?;
        self.session.close_connection().await?;
        self.versions.check_unlocked_objects(&later)
    }
}
