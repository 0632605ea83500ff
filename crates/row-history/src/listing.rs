//! Searches window after window, from the newest, and joins their versions across changes of the definition.

use crate::definitions::Definitions;
use crate::rewrites::{list_new_files, may_have_written};
use crate::search::{Definition, SearchResult, Tuple};
use crate::timeline::{DuplicateKey, Timeline};
use crate::values::{format_tuples, measure_tuple};
use crate::windows::Windows;
use crate::{History, Pages, Query, Result, Services, Truncation, Value, Version};
use outcomes::{ErrorCode, OperationError};
use page_trace::TracedCommit;
use std::collections::HashMap;
use std::time::{Duration, Instant};
use types::{Lsn, Timestamp, changes::Position};

/// Bounds the values of one response.
const RESULT_BYTES_MAX: usize = 32 << 20;
const SEARCH_DURATION_MAX: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct Row {
    table_oid: u32,
    location: (u32, Position),
    values: Vec<Value>,
}

/// Returns whether a commit that changed the definition has also changed the row. A rewrite copies every row.
fn has_changed(old: Option<&Row>, new: Option<&Row>) -> bool {
    let (Some(old), Some(new)) = (old, new) else {
        return old.is_some() != new.is_some();
    };
    if old.location.0 == new.location.0 {
        return old.location != new.location;
    }
    list_changed_values(old, new)
        .iter()
        .any(|(_, old_text)| old_text.is_some())
}

/// Returns the values of `new` that `old` lacks, each with its text in `old`, if that has the column.
fn list_changed_values<'a>(
    old: &'a Row,
    new: &'a Row,
) -> Vec<(&'a Value, Option<&'a Option<String>>)> {
    let get_identity = |value: &Value| {
        if old.table_oid == new.table_oid {
            (value.column_number, String::new())
        } else {
            (0, value.column_name.clone())
        }
    };
    let old_texts: HashMap<_, _> = old
        .values
        .iter()
        .map(|it| (get_identity(it), &it.text))
        .collect();
    let values = new.values.iter().filter_map(|value| {
        let old_text = old_texts.get(&get_identity(value));
        (old_text != Some(&&value.text)).then_some((value, old_text.copied()))
    });
    values.collect()
}

struct Listing<'a, S> {
    pages: &'a Pages<'a, S>,
    query: &'a Query,
    history: History,
    /// The commits after this position are listed, apart from `definition_change`.
    lsn: Lsn,
    /// The row at `lsn`, or after `definition_change`. The outer `None` means that nothing is searched yet.
    row: Option<Option<Row>>,
    /// The commit that starts at `lsn`, until the row before it is known.
    definition_change: Option<TracedCommit>,
    result_bytes: usize,
    /// From then on, a refusal ends the list instead of failing the request.
    has_left_latest_definition: bool,
}

pub async fn read_history(pages: &Pages<'_, impl Services>, query: &Query) -> Result<History> {
    let end = pages.find_stable_range(
        Default::default(),
        query.end_lsn..query.end_lsn,
        query.floor,
    );
    let end = end.await?.start;
    let mut definitions = Definitions::new(pages, query);
    let definition = definitions.open_latest(end.lsn).await?;
    let root = definition.table.get_root();
    let conditions = (definition.key.iter()).map(|key| {
        format!(
            "{} = {}",
            root.columns[key.column_index].quoted_name, key.canonical_literal
        )
    });
    let mut listing = Listing {
        pages,
        query,
        history: History {
            table: root.name.clone(),
            condition: Vec::from_iter(conditions).join(" AND "),
            versions: Vec::new(),
            last_row: None,
            since: end.max_commit_time.max(query.floor.max_commit_time),
            truncation: None,
        },
        lsn: end.lsn,
        row: None,
        definition_change: None,
        result_bytes: 0,
        has_left_latest_definition: false,
    };
    listing.history.truncation = match listing.list_versions(definition, &mut definitions).await {
        Err(error) if listing.has_left_latest_definition && is_refusal(&error) => {
            Some(Truncation {
                next_end_lsn: None,
                reason: Some(format!("before that, {}", remove_advice(&error))),
            })
        }
        result => result?,
    };
    if listing.history.truncation.is_none() {
        listing.history.since = query.floor.max_commit_time;
    }
    Ok(listing.history)
}

impl<S: Services> Listing<'_, S> {
    async fn list_versions(
        &mut self,
        mut definition: Definition,
        definitions: &mut Definitions<'_, S>,
    ) -> Result<Option<Truncation>> {
        let deadline = Instant::now() + SEARCH_DURATION_MAX;
        let (mut windows, floor) = (Windows::new(self.query.floor.lsn), self.query.floor);
        let mut last_tuple = None;
        loop {
            let end_lsn = self.lsn;
            let start_lsn = windows.choose_start(end_lsn, definition.needs_scan());
            let relations = definition.list_watched_relations();
            let range = self
                .pages
                .find_stable_range(relations, start_lsn..end_lsn, floor)
                .await?;
            let byte_count = end_lsn.bytes_since(start_lsn.max(range.start.lsn));
            let (lsns, limits) = (range.start.lsn..end_lsn, windows.get_limits(byte_count));
            let search = definition.search_window(self.pages, lsns, last_tuple.as_ref(), limits);
            let (mut timeline, cost) = match search.await? {
                SearchResult::Found(timeline, cost) => (timeline, cost),
                SearchResult::Duplicate(duplicate) => return Err(self.refuse_duplicate(duplicate)),
                SearchResult::OverLimit => {
                    windows.abandon_window(start_lsn.max(range.start.lsn));
                    continue;
                }
            };
            // Such a search has followed one row on one page, which shows nothing before the row arrived.
            let refusal = definition.check_scan_size().err();
            let refusal = refusal.filter(|_| timeline.iter_tuples().any(Option::is_none));
            if refusal.is_some() {
                timeline.keep_last_row(|tuple| definition.is_inserted(tuple));
            }
            if (refusal.is_none() || timeline.last_tuple.is_some())
                && !self.add_versions(&definition, &timeline).await?
            {
                return Ok(Some(self.truncate_list(None)));
            }
            if let Some(refusal) = refusal {
                return Err(refusal);
            }
            self.advance_to(range.start.lsn, range.start.max_commit_time);
            last_tuple = timeline.get_first_tuple().cloned();
            let follows_insert = self
                .history
                .versions
                .last()
                .is_some_and(|it| it.old_row.is_none());
            windows.record_window(byte_count, cost, follows_insert);
            if self.lsn <= floor.lsn {
                return Ok(None);
            }
            if self.is_full() {
                return Ok(Some(self.truncate_list(None)));
            }
            if windows.is_exhausted() {
                let reason = "before that, the key lay in a part of the index that changed too often for one request";
                return Ok(Some(self.truncate_list(Some(reason.into()))));
            }
            // The next request must not repeat this one.
            if Instant::now() > deadline && self.lsn < self.query.end_lsn {
                let reason = format!("one request searches for at most {SEARCH_DURATION_MAX:?}");
                return Ok(Some(self.truncate_list(Some(reason))));
            }
            let Some(commit) = range.change else { continue };
            (self.lsn, self.has_left_latest_definition) = (commit.before, true);
            self.definition_change = Some(commit);
            let Some(earlier) = definitions.open_earlier(&definition, self.lsn).await? else {
                self.finish_definition_change(None, false);
                return Ok(None);
            };
            last_tuple = last_tuple.and_then(|tuple| earlier.adopt_tuple(&definition, tuple));
            definition = earlier;
        }
    }

    /// Returns false if the list is full before all commits of `timeline` are in it.
    async fn add_versions(
        &mut self,
        definition: &Definition,
        timeline: &Timeline<Tuple>,
    ) -> Result<bool> {
        let mut tuples = Vec::new();
        let needs_last_row = self.row.is_none() || self.definition_change.is_some();
        tuples.extend(needs_last_row.then_some((&timeline.last_tuple, self.lsn)));
        let mut commits = Vec::new();
        let remaining_count = self.query.version_count_max - self.history.versions.len();
        for (commit, tuple) in timeline.commits.iter().take(remaining_count) {
            if self.result_bytes > RESULT_BYTES_MAX {
                break;
            }
            if let Some(tuple) = tuple {
                self.result_bytes +=
                    measure_tuple(definition.get_heap(tuple.heap_index), &tuple.bytes)?;
            }
            tuples.push((tuple, commit.before));
            commits.push(commit);
        }
        let mut rows = self.format_rows(definition, &tuples).await?.into_iter();
        if needs_last_row {
            let row = rows.next().flatten();
            let is_backfilled = self.is_backfilled(definition, row.as_ref()).await?;
            self.finish_definition_change(row, is_backfilled);
        }
        for (commit, row) in commits.iter().zip(rows) {
            if self.history.versions.len() == self.query.version_count_max {
                return Ok(false);
            }
            self.push_version((*commit).clone(), row);
        }
        Ok(commits.len() == timeline.commits.len())
    }

    async fn format_rows(
        &self,
        definition: &Definition,
        tuples: &[(&Option<Tuple>, Lsn)],
    ) -> Result<Vec<Option<Row>>> {
        let mut rows = vec![None; tuples.len()];
        for (heap_index, heap) in definition.table.iter_heaps().enumerate() {
            let (mut targets, mut inputs) = (Vec::new(), Vec::new());
            for (row, (tuple, lsn)) in rows.iter_mut().zip(tuples) {
                if let Some(tuple) = tuple.as_ref().filter(|it| it.heap_index == heap_index) {
                    measure_tuple(heap, &tuple.bytes)?;
                    targets.push((row, tuple.position));
                    inputs.push((&tuple.bytes[..], *lsn));
                }
            }
            if inputs.is_empty() {
                continue;
            }
            let texts = format_tuples(
                self.pages,
                &definition.session,
                (&definition.table, heap),
                &inputs,
            );
            for ((row, position), values) in targets.into_iter().zip(texts.await?) {
                *row = Some(Row {
                    table_oid: definition.table.get_root().oid,
                    location: (heap.file_number, position),
                    values,
                });
            }
        }
        Ok(rows)
    }

    /// Whether `definition_change` has rewritten the table, added a column and may have written the row `old`. The values
    /// do not tell that from a default.
    async fn is_backfilled(&self, definition: &Definition, old: Option<&Row>) -> Result<bool> {
        let (Some(commit), Some(old), Some(Some(new))) = (&self.definition_change, old, &self.row)
        else {
            return Ok(false);
        };
        if has_changed(Some(old), Some(new))
            || old.location.0 == new.location.0
            || list_changed_values(old, new).is_empty()
        {
            return Ok(false);
        }
        let heap = definition.table.get_root();
        let [old, new] = [old, new].map(|it| (heap.locate_file(it.location.0), it.location.1));
        let summary = self.pages.read_commit(commit.after, Vec::new()).await?;
        let new_files = list_new_files(&summary, old.0, new.0);
        let files = Vec::from_iter(new_files.iter().map(|it| it.file).chain([old.0]));
        let changes = self.pages.read_commit(commit.after, files).await?.changes;
        Ok(may_have_written(&changes, old, &new_files, new.1))
    }

    /// `row` is the one at `self.lsn`, as the first window of a definition has found it.
    fn finish_definition_change(&mut self, row: Option<Row>, is_backfilled: bool) {
        match (self.definition_change.take(), &self.row) {
            (Some(commit), Some(new))
                if is_backfilled || has_changed(row.as_ref(), new.as_ref()) =>
            {
                return self.push_version(commit, row);
            }
            (Some(_), _) => {}
            (None, _) => self.history.last_row = row.as_ref().map(|it| it.values.clone()),
        }
        self.row = Some(row);
    }

    fn push_version(&mut self, commit: TracedCommit, old_row: Option<Row>) {
        self.advance_to(commit.before, commit.time - Duration::from_micros(1));
        let new_row = self.row.replace(old_row.clone()).flatten();
        let rows = old_row.iter().zip(&new_row);
        let changed_values =
            Vec::from_iter(rows.flat_map(|(old, new)| list_changed_values(old, new)));
        let replaced_values = changed_values.iter().filter_map(|(value, old_text)| {
            let text = (*old_text)?.clone();
            Some(Value {
                text,
                ..(*value).clone()
            })
        });
        self.history.versions.push(Version {
            commit,
            replaced_values: replaced_values.collect(),
            changed_columns: changed_values
                .iter()
                .map(|(it, _)| it.column_name.clone())
                .collect(),
            old_row: old_row.map(|it| it.values),
            new_row: new_row.map(|it| it.values),
        });
    }

    fn advance_to(&mut self, lsn: Lsn, time: Timestamp) {
        self.lsn = lsn;
        self.history.since = time.max(self.query.floor.max_commit_time);
    }

    fn is_full(&self) -> bool {
        self.history.versions.len() >= self.query.version_count_max
            || self.result_bytes > RESULT_BYTES_MAX
    }

    fn truncate_list(&self, reason: Option<String>) -> Truncation {
        let next_end_lsn = Some(self.lsn);
        Truncation {
            next_end_lsn,
            reason,
        }
    }

    fn refuse_duplicate(&self, DuplicateKey(commit): DuplicateKey) -> OperationError {
        let time = commit.map_or(String::new(), |commit| format!(" at {}", commit.time));
        ErrorCode::InvalidValue.with_message(format!(
            "several rows of {} had {}{time}; add columns to the key, or choose a period with --since and --until",
            self.history.table, self.history.condition
        ))
    }
}

/// The advice of a refusal is for one that fails the request.
fn remove_advice(error: &OperationError) -> &str {
    error
        .message
        .split_once("; ")
        .map_or(&error.message, |(cause, _)| cause)
}

fn is_refusal(error: &OperationError) -> bool {
    matches!(
        error.code,
        ErrorCode::InvalidValue | ErrorCode::NotFound | ErrorCode::LimitExceeded
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_row(file_number: u32, item: u16, texts: &[&str]) -> Row {
        let values = (1..).zip(texts).map(|(column_number, text)| Value {
            column_number,
            column_name: String::new(),
            text: Some((*text).into()),
        });
        Row {
            table_oid: 1,
            location: (file_number, Position { block: 0, item }),
            values: values.collect(),
        }
    }

    #[test]
    fn a_rewrite_is_a_change_only_if_it_converts_a_value() {
        let old = build_row(1, 1, &["a"]);
        for (new, expected) in [
            (Some(build_row(1, 1, &["a", "default"])), false),
            (Some(build_row(1, 2, &["a"])), true),
            (Some(build_row(2, 2, &["a", "default"])), false),
            (Some(build_row(2, 1, &["A"])), true),
            (None, true),
        ] {
            assert_eq!(has_changed(Some(&old), new.as_ref()), expected);
        }
    }
}
