//! Finds the tuples that had the key within one window, in which the table's definition is constant.

use crate::index::IndexSearch;
use crate::key::{KeyColumn, SortColumn, compare_rows};
use crate::table::{Index, Relation, Table};
use crate::timeline::{DuplicateKey, Timeline};
use crate::windows::{Cost, Limits, TUPLE_BYTES_MAX};
use crate::{Pages, Result, Services};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use outcomes::ErrorCode;
use page_trace::heap::{TracedTuple, ValueFilter};
use page_trace::{Outcome, WatchedRelations};
use pg_session::Session;
use std::ops::Range;
use types::{Lsn, changes::Position};

const PARTITIONS_IN_FLIGHT: usize = 16;
/// Without an index, every page of the table is read.
const SCANNED_BYTES_MAX: u64 = 256 << 20;

/// A tuple that was visible.
#[derive(Clone, Debug)]
pub struct Tuple {
    /// In [`Table::iter_heaps`].
    pub heap_index: usize,
    pub position: Position,
    pub bytes: Bytes,
}

/// A snapshot at the end of the log in which the table had one definition.
pub struct Definition {
    pub session: Session,
    pub table: Table,
    pub key: Vec<KeyColumn>,
}

pub enum SearchResult {
    Found(Timeline<Tuple>, Cost),
    OverLimit,
    Duplicate(DuplicateKey),
}

type Candidates = (Vec<(usize, TracedTuple)>, Cost);

impl Definition {
    fn find_key_column(&self, heap: &Relation, number: i16) -> Option<&KeyColumn> {
        let column = heap.iter_live_columns().find(|it| it.number == number)?;
        let columns = &self.table.get_root().columns;
        self.key
            .iter()
            .find(|it| columns[it.column_index].name == column.name)
    }

    /// Returns the index that starts with the most columns of the key, and their number.
    fn choose_index<'a>(&self, heap: &'a Relation) -> Option<(&'a Index, usize)> {
        let count_columns = |index: &'a Index| {
            let columns = index.columns.iter();
            (
                index,
                columns
                    .map_while(|it| self.find_key_column(heap, it.number))
                    .count(),
            )
        };
        let indexes = heap
            .indexes
            .iter()
            .map(count_columns)
            .filter(|(_, count)| *count > 0);
        indexes
            .max_by_key(|(index, count)| (index.is_unique && *count == index.columns.len(), *count))
    }

    /// Returns the relations of which one is invalidated by any change that matters to a search.
    pub fn list_watched_relations(&self) -> WatchedRelations {
        let mut watched = WatchedRelations {
            database: self.table.get_root().database,
            ..WatchedRelations::default()
        };
        for relation in self.table.iter_relations() {
            watched
                .oids
                .extend(relation.toast.iter().flat_map(|it| [it.oid, it.index_oid]));
            // A table's creation is then also that of the index, or precedes it.
            match self.choose_index(relation) {
                Some((index, _)) if !relation.is_partitioned => {
                    watched.oids.push(index.oid);
                    watched.layout_oids.push(relation.oid);
                }
                _ => watched.oids.push(relation.oid),
            }
        }
        watched
    }

    pub fn needs_scan(&self) -> bool {
        self.table
            .iter_heaps()
            .any(|heap| self.choose_index(heap).is_none())
    }

    fn is_key_unique(&self) -> bool {
        let index = self.choose_index(self.table.get_root());
        index.is_some_and(|(index, count)| index.is_unique && count == index.columns.len())
    }

    /// Fails if the key needs a scan that is too large.
    pub fn check_scan_size(&self) -> Result<()> {
        let heaps = self
            .table
            .iter_heaps()
            .filter(|it| self.choose_index(it).is_none());
        if heaps.map(|it| it.byte_count).sum::<u64>() <= SCANNED_BYTES_MAX {
            return Ok(());
        }
        Err(ErrorCode::LimitExceeded.with_message(format!(
            "no B-tree index of {} starts with a column of the key, and the table has more than {} MiB; \
             use the columns of its primary key",
            self.table.get_root().name,
            SCANNED_BYTES_MAX >> 20
        )))
    }

    /// Returns `tuple` of the definition `later`, if this one has its file too.
    pub fn adopt_tuple(&self, later: &Self, tuple: Tuple) -> Option<Tuple> {
        let file_number = later.get_heap(tuple.heap_index).file_number;
        let heap_index = self
            .table
            .iter_heaps()
            .position(|it| it.file_number == file_number)?;
        Some(Tuple {
            heap_index,
            ..tuple
        })
    }

    /// Returns whether `tuple` is known to be its row's first. A move between partitions looks the same.
    pub fn is_inserted(&self, tuple: &Tuple) -> bool {
        !self.table.get_root().is_partitioned && !page_trace::heap::is_update(&tuple.bytes)
    }

    /// `last_tuple` is likely to be visible at the end of `lsns`. If the table is too large to scan, only
    /// its page is searched. Without `limits`, the result is never [`SearchResult::OverLimit`].
    pub async fn search_window(
        &self,
        pages: &Pages<'_, impl Services>,
        lsns: Range<Lsn>,
        last_tuple: Option<&Tuple>,
        limits: Option<Limits>,
    ) -> Result<SearchResult> {
        let effective_limits = limits.unwrap_or(Limits {
            move_count_max: usize::MAX,
            tuple_bytes_max: TUPLE_BYTES_MAX,
        });
        let scan_result = self.check_scan_size();
        // While one page has a visible tuple of a unique key, no other page has one.
        if let Some(tuple) = last_tuple.filter(|_| self.is_key_unique() || scan_result.is_err()) {
            let blocks = [tuple.position.block];
            let bytes_max = effective_limits.tuple_bytes_max;
            let trace = self.trace_heap(
                pages,
                tuple.heap_index,
                Some(&blocks),
                lsns.clone(),
                bytes_max,
            );
            if let Some(candidates) = trace.await?
                && let SearchResult::Found(timeline, cost) =
                    build_timeline(pages, candidates, lsns.clone()).await?
                && (scan_result.is_err() || timeline.iter_tuples().all(Option::is_some))
            {
                return Ok(SearchResult::Found(timeline, cost));
            }
        }
        scan_result?;
        let heaps = self.table.iter_heaps().enumerate();
        let searches = Vec::from_iter(heaps.map(|(heap_index, heap)| {
            self.search_heap(pages, (heap_index, heap), lsns.clone(), effective_limits)
        }));
        let results: Vec<_> = stream::iter(searches)
            .buffered(PARTITIONS_IN_FLIGHT)
            .try_collect()
            .await?;
        match (results.into_iter().collect::<Option<Vec<_>>>(), limits) {
            (Some(results), _) => build_timeline(pages, join_candidates(results), lsns).await,
            (None, Some(_)) => Ok(SearchResult::OverLimit),
            (None, None) => Err(ErrorCode::LimitExceeded.with_message(format!(
                "more than {} MiB of rows of {} may have this key; use the columns of its primary key",
                TUPLE_BYTES_MAX >> 20,
                self.table.get_root().name
            ))),
        }
    }

    async fn search_heap(
        &self,
        pages: &Pages<'_, impl Services>,
        (heap_index, heap): (usize, &Relation),
        lsns: Range<Lsn>,
        limits: Limits,
    ) -> Result<Option<Candidates>> {
        let Some((index, _)) = self.choose_index(heap) else {
            return self
                .trace_heap(pages, heap_index, None, lsns, TUPLE_BYTES_MAX)
                .await;
        };
        let root = self.table.get_root();
        let columns = index.columns.iter().map_while(|column| {
            let key = self.find_key_column(heap, column.number)?;
            Some(SortColumn {
                layout: root.columns[key.column_index].layout,
                comparator: key.get_comparator(&self.session, root),
                is_descending: column.is_descending,
                has_nulls_first: column.has_nulls_first,
            })
        });
        let search = IndexSearch {
            file: heap.locate_file(index.file_number),
            columns: columns.collect(),
        };
        let Some(entries) = search
            .find_entries(pages, lsns.clone(), limits.move_count_max)
            .await?
        else {
            return Ok(None);
        };
        // A heap-only tuple is on the page of its chain's entry.
        let mut blocks = Vec::from_iter(entries.positions.iter().map(|it| it.block));
        blocks.dedup();
        let trace = self.trace_heap(
            pages,
            heap_index,
            Some(&blocks),
            lsns,
            limits.tuple_bytes_max,
        );
        Ok(trace.await?.map(|(tuples, mut cost)| {
            (cost.move_count, cost.append_count) = (entries.move_count, entries.append_count);
            cost.page_version_count += entries.page_version_count;
            (tuples, cost)
        }))
    }

    /// Returns the tuples of `blocks` that have the key, committed or not, unless too many may have it.
    async fn trace_heap(
        &self,
        pages: &Pages<'_, impl Services>,
        heap_index: usize,
        blocks: Option<&[u32]>,
        lsns: Range<Lsn>,
        tuple_bytes_max: usize,
    ) -> Result<Option<Candidates>> {
        let (root, heap) = (self.table.get_root(), self.get_heap(heap_index));
        let (mut indexes, mut columns, mut filter) = (Vec::new(), Vec::new(), None);
        for key in &self.key {
            let index = heap.find_column_index(&root.columns[key.column_index].name)?;
            // The last column of a composite key is usually the most selective.
            if let Some(value) = key.unique_bytes.clone() {
                let layouts = heap.list_layouts(index + 1);
                filter = Some(ValueFilter { layouts, value });
            }
            indexes.push(index);
            columns.push(SortColumn {
                layout: heap.columns[index].layout,
                comparator: key.get_comparator(&self.session, root),
                is_descending: false,
                has_nulls_first: false,
            });
        }
        let file = heap.locate_file(heap.file_number);
        let traces = pages
            .trace_heap(file, blocks, lsns, filter.as_ref(), tuple_bytes_max)
            .await?;
        if traces.iter().any(|trace| trace.is_truncated) {
            return Ok(None);
        }
        let page_version_count = traces.iter().map(|it| it.page_version_count).sum();
        let tuples = Vec::from_iter(traces.into_iter().flat_map(|trace| trace.tuples));
        let layouts = heap.list_layouts(indexes.iter().max().map_or(0, |index| index + 1));
        let mut rows = Vec::new();
        for tuple in &tuples {
            let values = heap.read_values(&tuple.bytes, &layouts)?;
            rows.push(indexes.iter().map(|index| values[*index]).collect());
        }
        let orders = compare_rows(&columns, &rows).await?;
        let cost = Cost {
            move_count: 0,
            append_count: 0,
            page_version_count,
            tuple_bytes: tuples.iter().map(|it| it.bytes.len()).sum(),
        };
        let matches = tuples
            .into_iter()
            .zip(orders)
            .filter(|(_, order)| order.is_eq());
        Ok(Some((
            matches.map(|(tuple, _)| (heap_index, tuple)).collect(),
            cost,
        )))
    }

    pub fn get_heap(&self, heap_index: usize) -> &Relation {
        let heap = self.table.iter_heaps().nth(heap_index);
        heap.expect("heap_index must come from this definition")
    }
}

fn join_candidates(results: Vec<Candidates>) -> Candidates {
    let (mut all_tuples, mut total) = Candidates::default();
    for (tuples, cost) in results {
        all_tuples.extend(tuples);
        total.move_count = total.move_count.max(cost.move_count);
        total.append_count = total.append_count.max(cost.append_count);
        total.page_version_count += cost.page_version_count;
        total.tuple_bytes += cost.tuple_bytes;
    }
    (all_tuples, total)
}

async fn build_timeline(
    pages: &Pages<'_, impl Services>,
    (tuples, cost): Candidates,
    lsns: Range<Lsn>,
) -> Result<SearchResult> {
    let writers = Vec::from_iter(
        tuples
            .iter()
            .flat_map(|(_, it)| [it.creator, it.remover])
            .flatten(),
    );
    let mut outcomes = pages.find_outcomes(writers, lsns).await?.into_iter();
    let tuples = tuples.into_iter().map(|(heap_index, tuple)| {
        let creator = tuple.creator.and_then(|_| outcomes.next());
        let remover = tuple.remover.and_then(|_| outcomes.next());
        let outcomes = [
            creator.unwrap_or(Outcome::CommittedEarlier),
            remover.unwrap_or(Outcome::NotCommitted),
        ];
        let TracedTuple {
            position, bytes, ..
        } = tuple;
        (
            Tuple {
                heap_index,
                position,
                bytes,
            },
            outcomes,
        )
    });
    Ok(match Timeline::build(tuples.collect()) {
        Ok(timeline) => SearchResult::Found(timeline, cost),
        Err(duplicate) => SearchResult::Duplicate(duplicate),
    })
}
