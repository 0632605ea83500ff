//! Detects a `setval` that sets a sequence of the source back during the import.
//!
//! `pg_dump` reads a sequence's current value, whatever its snapshot, and `setval` changes no catalog.
//! So the import reads the values directly before and after that snapshot.

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::archive::{Archive, Entry};
use super::programs::{query_lines, run_psql, try_extra_connection};
use super::saved_tables::SavedTables;
use super::source::Source;

/// `lock_timeout` is below the default `deadlock_timeout`, so that this aborts no transaction of the source.
const READ_VALUES: &str = "
SET search_path = ''; SET lock_timeout = '200ms';
SELECT convert_from(convert(convert_to(coalesce(json_object_agg(c.oid, json_build_object(
  'name', c.oid::regclass::text, 'direction', sign(seqincrement)::int,
  'value', CASE WHEN has_sequence_privilege(seqrelid, 'SELECT') THEN pg_sequence_last_value(seqrelid) END
)), '{}')::text, getdatabaseencoding()), :'encoding', 'UTF8'), 'UTF8')
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid WHERE NOT seqcycle AND relpersistence <> 't'";

/// Advances each sequence that would issue its value in `sequences` again, and prints its name.
/// Each has its own transaction, because the tenant's lock table may not hold a lock for all.
const ADVANCE_SEQUENCES: &str = r"
SET search_path = '';
SELECT format('SELECT %1$L FROM %1$s WHERE CASE WHEN (last_value - %2$L::numeric) * %3$s + is_called::int <= 0 THEN setval(%1$L, %2$L) IS NOT NULL END',
  name, value, direction)
FROM json_to_recordset(:'sequences') sequences (name text, direction int, value numeric)
WHERE value IS NOT NULL AND to_regclass(name) IS NOT NULL \gexec";

#[derive(Deserialize, Serialize)]
struct Sequence {
    name: String,
    /// The sign of its increment.
    direction: i8,
    /// `None` unless `is_called` is set.
    value: Option<i64>,
}

impl Sequence {
    /// Increases with each `nextval`.
    fn get_position(&self) -> Option<i128> {
        Some(i128::from(self.value?) * i128::from(self.direction))
    }
}

/// The sequences without `CYCLE`, by OID.
#[derive(Default, Deserialize)]
pub struct SequenceValues(BTreeMap<u32, Sequence>);

impl SequenceValues {
    /// Returns no value if the source has no free connection, has a locked sequence, or predates PostgreSQL 10.
    pub async fn read_values(source_url: &str, source: &Source) -> anyhow::Result<Self> {
        let variables = [("encoding", source.encoding.text_encoding.as_str())];
        match try_extra_connection(run_psql(source_url, READ_VALUES, &variables)).await {
            Some(output) => Ok(serde_json::from_slice(&output)?),
            None => Ok(Self::default()),
        }
    }

    /// Fails if a sequence was set back between `self`, from before the snapshot, and `later`, from after it.
    pub fn check_later_values(
        &self,
        later: &Self,
        archive: &Archive,
        saved_tables: &SavedTables,
    ) -> anyhow::Result<()> {
        for entry in archive.entries.iter().filter(|entry| entry.is_sequence()) {
            let id = &entry.object_id;
            let versions = self.0.get(id).zip(later.0.get(id));
            ensure!(
                versions.is_none_or(|(old, new)| old.get_position() <= new.get_position())
                    || saved_tables.contains_sequence(*id),
                "{} was set back in the source",
                entry.format_name()
            );
        }
        Ok(())
    }

    /// Gives each restored sequence among `entries` at least its value in `later`. Fails for one that
    /// `later` lacks and that is behind `self`, because the snapshot can have rows with any further value.
    pub async fn advance_copies(
        &self,
        later: &Self,
        target_url: &str,
        entries: &[&Entry],
        saved_tables: &SavedTables,
    ) -> anyhow::Result<()> {
        let (mut known, mut unknown) = (Vec::new(), Vec::new());
        for entry in entries.iter().filter(|entry| entry.is_sequence()) {
            match later.0.get(&entry.object_id) {
                _ if saved_tables.contains_sequence(entry.object_id) => {}
                Some(sequence) => known.push(sequence),
                None => unknown.extend(self.0.get(&entry.object_id)),
            }
        }
        advance_sequences(target_url, &known).await?;
        let names = advance_sequences(target_url, &unknown).await?;
        ensure!(
            names.is_empty(),
            "the source has set back the sequences {} during the import; repeat the import",
            names.join(", ")
        );
        Ok(())
    }
}

async fn advance_sequences(url: &str, sequences: &[&Sequence]) -> anyhow::Result<Vec<String>> {
    if sequences.is_empty() {
        return Ok(Vec::new());
    }
    let sequences = serde_json::to_string(sequences)?;
    query_lines(url, ADVANCE_SEQUENCES, &[("sequences", &sequences)]).await
}

#[cfg(test)]
mod tests {
    use stock_postgres::StockPostgres;

    use super::*;

    #[tokio::test]
    async fn advances_more_sequences_than_the_lock_table_holds() {
        const SEQUENCE_COUNT: usize = 4000;
        let server = StockPostgres::initialize(
            "max_connections = 5\nmax_locks_per_transaction = 10\nfsync = off",
        );
        server.start();
        server.run_sql(&format!(
            r"SELECT 'CREATE SEQUENCE ids_' || n FROM generate_series(1, {SEQUENCE_COUNT}) n \gexec"
        ));
        let sequences = Vec::from_iter((1..=SEQUENCE_COUNT).map(|number| Sequence {
            name: format!("public.ids_{number}"),
            direction: 1,
            value: Some(7),
        }));
        let sequences = Vec::from_iter(&sequences);
        let host = server.get_socket_directory().display().to_string();
        let url = format!("postgresql:///postgres?user=postgres&host={host}");
        for expected_count in [SEQUENCE_COUNT, 0] {
            let names = advance_sequences(&url, &sequences).await.unwrap();
            assert_eq!(names.len(), expected_count);
        }
    }
}
