//! The past of single pages, transactions and definitions. `docs/internals/row-history.md` has the design.

use super::catalog_rows::Catalog;
use super::get_second;
use super::summary::{ALL_RELATIONS, CommitSummary};
use crate::changes::ChangeIndex;
use crate::key::{build_page_key, build_page_range};
use crate::{BranchReader, LogSource, Result};
use page_trace::btree::{LeafTrace, LeafTracer};
use page_trace::heap::{HeapTrace, HeapTracer, Writer};
use page_trace::{Outcome, StableRange, WatchedRelations};
use std::ops::Range;
use types::{FileId, Fork, Key, LogPoint, Lsn, RelationId, ShardId};

const PAGES_PER_READ: usize = 1024;
const SECONDS_PER_READ: usize = 512;

fn changes_relations(summary: &CommitSummary, relations: &WatchedRelations) -> bool {
    let mut removed_rows = summary.catalog_rows.iter().filter(|row| !row.is_added);
    let may_change_layout = summary.has_other_changes
        || removed_rows.any(|row| matches!(row.catalog, Catalog::Class | Catalog::Attribute));
    summary.database == relations.database
        && summary.altered_relations.iter().any(|oid| {
            *oid == ALL_RELATIONS
                || relations.oids.contains(oid)
                || may_change_layout && relations.layout_oids.contains(oid)
        })
}

impl BranchReader {
    pub async fn trace_leaf(
        &self,
        file: RelationId,
        block: u32,
        lsns: Range<Lsn>,
    ) -> Result<LeafTrace> {
        let mut tracer = LeafTracer::default();
        let mut visit = |_, lsn, page: &[u8]| tracer.add_version(lsn, page);
        self.visit_page_versions(file, Some(&[block]), lsns, &mut visit)
            .await?;
        Ok(tracer.into_trace())
    }

    pub async fn trace_heap(
        &self,
        file: RelationId,
        blocks: Option<&[u32]>,
        lsns: Range<Lsn>,
        mut tracer: HeapTracer<'_>,
    ) -> Result<HeapTrace> {
        let mut visit = |key: Key, lsn, page: &[u8]| tracer.add_version(key.0 as u32, lsn, page);
        self.visit_page_versions(file, blocks, lsns, &mut visit)
            .await?;
        Ok(tracer.into_trace())
    }

    /// Visits each of this shard's `blocks`, or all of them, at the start of `lsns` and after each later change.
    async fn visit_page_versions(
        &self,
        relation: RelationId,
        blocks: Option<&[u32]>,
        lsns: Range<Lsn>,
        visit: &mut (dyn FnMut(Key, Lsn, &[u8]) + Send),
    ) -> Result<()> {
        let file = FileId::Relation(relation, Fork::Main);
        let mut first_blocks = match blocks {
            Some(blocks) => blocks.to_vec(),
            None => (0..self.read_block_count(relation, lsns.start).await?).collect(),
        };
        first_blocks.retain(|it| ShardId::for_block(file, *it, self.shard.count) == self.shard);
        let keys = Vec::from_iter(first_blocks.iter().map(|it| build_page_key(file, *it)));
        for keys in keys.chunks(PAGES_PER_READ) {
            for (key, page) in keys.iter().zip(self.read_values(keys, lsns.start).await?) {
                visit(*key, lsns.start, &page);
            }
        }
        if lsns.is_empty() {
            return Ok(());
        }
        let ranges = match blocks {
            Some(_) => keys.iter().map(|key| *key..=*key).collect(),
            None => vec![build_page_range(file, 0..u32::MAX)],
        };
        Ok((self
            .layers
            .visit_past_values(&ranges, lsns.start, lsns.end, visit))
        .await?)
    }

    /// Only shard 0 can answer.
    pub async fn find_outcomes(
        &self,
        writers: &[Writer],
        lsns: Range<Lsn>,
        head_lsn: Lsn,
        log: &dyn LogSource,
    ) -> Result<Vec<Outcome>> {
        let index = ChangeIndex::new(self, log, head_lsn);
        index.find_outcomes(writers, lsns).await
    }

    /// Finds the last commit within `lsns` that may have changed one of `relations`, or have created their
    /// database since `floor`. Only shard 0 can answer.
    pub async fn find_stable_range(
        &self,
        relations: &WatchedRelations,
        lsns: Range<Lsn>,
        floor: LogPoint,
        head_lsn: Lsn,
        log: &dyn LogSource,
    ) -> Result<StableRange> {
        let (start, end, databases) = tokio::try_join!(
            self.find_boundary(lsns.start),
            self.find_boundary(lsns.end),
            self.read_databases(floor.lsn)
        )?;
        let is_new_database = !databases.maps.contains_key(&relations.database);
        let is_change = |summary: &&CommitSummary| {
            let mut rows = summary.catalog_rows.iter();
            (summary.end_lsn > start.lsn && summary.end_lsn <= end.lsn)
                && (changes_relations(summary, relations)
                    || is_new_database && rows.any(|row| row.catalog == Catalog::Database))
        };
        // The key of a summary is the running maximum of the commit times.
        let [first, last] =
            [start, end].map(|it| get_second(it.max_commit_time.max(floor.max_commit_time)));
        let seconds = self.list_summary_seconds(first..=last, head_lsn).await?;
        for seconds in seconds.chunks(SECONDS_PER_READ) {
            let summaries = self.read_summaries(seconds, head_lsn).await?;
            if let Some(summary) = summaries
                .iter()
                .filter(is_change)
                .max_by_key(|it| it.end_lsn)
            {
                let index = ChangeIndex::new(self, log, head_lsn);
                let (start, commit) = tokio::try_join!(
                    self.find_boundary(summary.end_lsn),
                    index.read_commit(summary.start_lsn..summary.end_lsn)
                )?;
                let change = Some(commit);
                return Ok(StableRange { start, change });
            }
        }
        Ok(StableRange {
            start,
            change: None,
        })
    }
}
