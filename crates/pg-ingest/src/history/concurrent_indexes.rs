//! Groups the three commits of a `CREATE INDEX CONCURRENTLY` or a `DROP INDEX CONCURRENTLY`.
//!
//! One commit creates or drops the index. The other two change only its flags in `pg_index`, and the
//! index is invalid between the first commit and the last.

use super::catalog_rows::Catalog;
use super::catalogs::{HeadCatalogs, RowKey, Snapshot};
use super::get_second;
use super::summary::CommitSummary;
use crate::{Error, Result};
use types::Lsn;
use types::history::EventGroup;

/// How far from one commit the others are searched, in a first and in a second attempt.
const SEARCHED_SECONDS: [u64; 2] = [60, 86_400];

impl HeadCatalogs<'_> {
    /// Returns `None` if the index does not exist at `lsn`, or if `lsn` is below the horizon.
    async fn read_validity(&self, database: u32, index_oid: u32, lsn: Lsn) -> Result<Option<bool>> {
        let (snapshot, id) = (Snapshot::new(lsn), (database, Catalog::Index));
        match self.find_row(&snapshot, id, RowKey::Oid(index_oid)).await {
            Err(Error::Layers(layers::Error::BelowHorizon { .. })) => Ok(None),
            result => Ok(result?.map(|row| row.is_valid_index())),
        }
    }

    /// Returns the commits of the concurrent statement on `index_oid` that `summary` is part of.
    pub async fn find_index_group(
        &self,
        summary: &CommitSummary,
        index_oid: u32,
    ) -> Result<Option<EventGroup>> {
        let read_validity = |lsn| self.read_validity(summary.database, index_oid, lsn);
        if read_validity(summary.end_lsn).await? != Some(false)
            && read_validity(summary.start_lsn).await? != Some(false)
        {
            return Ok(None);
        }
        let (reader, lsn, second) = (
            self.index.reader,
            self.index.head_lsn,
            get_second(summary.time),
        );
        for distance in SEARCHED_SECONDS {
            let seconds = reader
                .list_summary_seconds(second.saturating_sub(distance)..=second + distance, lsn);
            let mut near = reader.read_summaries(&seconds.await?, lsn).await?;
            near.retain(|it| {
                it.database == summary.database && it.altered_relations == summary.altered_relations
            });
            near.sort_by_key(|it| it.end_lsn);
            for commits in near.windows(3) {
                let valid_lsn = match [0, 1, 2].map(|index| commits[index].catalog_rows.is_empty())
                {
                    [false, true, true] => commits[2].end_lsn,
                    [true, true, false] => commits[0].start_lsn,
                    _ => continue,
                };
                if commits.iter().any(|it| it.end_lsn == summary.end_lsn)
                    && read_validity(commits[1].start_lsn).await? == Some(false)
                    && read_validity(valid_lsn).await? == Some(true)
                {
                    return Ok(Some(EventGroup::Migration {
                        first_commit_time: commits[0].time,
                        commits: commits.iter().map(|it| it.end_lsn).collect(),
                    }));
                }
            }
        }
        Ok(None)
    }
}
