//! Reads the row versions of one table from the snapshots before and after a step, into a spool.

use crate::catalog::load_column_types;
use crate::change_writer::ChangeWriter;
use crate::sessions::{PooledSession, SessionPool, Snapshots};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use outcomes::ErrorCode;
use pg_session::Output;
use pg_session::spool::Spool;
use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use tokio_postgres::CopyOutStream;
use tokio_postgres::error::SqlState;
use types::changes::Position;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::changes::{Changes, HEADER_FIELD_COUNT, SourceColumn};
use undo_plan::net::NetChange;
use undo_plan::positions::format_tid;
use undo_plan::refusals::refuse_reversal;
use undo_plan::sql::join_with;

/// Converting rows to text takes a core per session.
const SESSION_COUNT_MAX: usize = 8;
const CHUNK_ROW_COUNT_MIN: usize = 1000;
pub(crate) const CHUNK_ROW_COUNT_MAX: usize = 20_000;
/// The text of a table with four times as many blocks is estimated from about this many.
const SAMPLE_BLOCK_COUNT: u64 = 250;
/// A longer line counts with this length, so that no rare row decides an estimate.
const SAMPLE_LINE_BYTES_MAX: usize = 16 << 10;
const PROGRESS_INTERVAL_ROW_COUNT: u64 = 100_000;

/// A table in one snapshot.
pub struct Source<'a, S> {
    pub pool: &'a SessionPool<'a, S>,
    pub name: &'a str,
    /// For each column of the batch: the expression that reads it, if this snapshot has it.
    pub columns: Vec<Option<String>>,
}

pub struct VersionStream<'a> {
    // Dropped before its session is reused.
    lines: Pin<Box<CopyOutStream>>,
    session: PooledSession<'a>,
}

impl<'a, S: Snapshots> Source<'a, S> {
    pub async fn describe_table(
        pool: &'a SessionPool<'a, S>,
        name: &'a str,
        columns: &[SourceColumn],
        present_columns: &[Column],
    ) -> Result<Self> {
        let session = pool.acquire_session().await?;
        let types = load_column_types(&session, present_columns).await?;
        let query = "SELECT getdatabaseencoding() <> 'UTF8'";
        let converts_encoding: bool = session.query_values(query, &[]).await?[0];
        let format_column = |column: &SourceColumn| {
            let present = present_columns
                .iter()
                .find(|it| it.number == column.definition.number);
            present
                .map(|it| types.format_checked_column(it, converts_encoding))
                .transpose()
        };
        Ok(Self {
            pool,
            name,
            columns: columns.iter().map(format_column).collect::<Result<_>>()?,
        })
    }

    fn select_versions(&self) -> String {
        let values = self
            .columns
            .iter()
            .map(|name| name.as_deref().unwrap_or("NULL"));
        let fields = join_with(", ", ["ctid", "xmin"].into_iter().chain(values));
        format!("SELECT {fields} FROM ONLY {} t", self.name)
    }

    /// As `open_stream` for every row. Fails at once if a sample shows that `spool` cannot take the columns for
    /// whose index `is_spooled` is true.
    pub async fn scan_table(
        &self,
        spool: &Spool,
        is_spooled: impl Fn(usize) -> bool,
    ) -> Result<VersionStream<'a>> {
        let query =
            "SELECT pg_relation_size($1::text::regclass) / current_setting('block_size')::int";
        let session = self.pool.acquire_session().await?;
        let block_count = session.query_values::<i64>(query, &[&self.name]).await?[0] as u64;
        drop(session);
        let (versions, factor) = (self.select_versions(), block_count / SAMPLE_BLOCK_COUNT);
        if factor >= 4 {
            let sample = format!("{versions} TABLESAMPLE SYSTEM (100.0 / {factor}) REPEATABLE (0)");
            let (mut stream, mut byte_count) = (self.open_stream(&sample).await?, 0);
            while let Some(line) = stream.read_line().await? {
                let fields = split_line(&line).into_iter().enumerate();
                let fields = fields.filter(|(index, _)| {
                    index
                        .checked_sub(HEADER_FIELD_COUNT)
                        .is_none_or(&is_spooled)
                });
                let length: usize = fields.map(|(_, field)| field.len() + 1).sum();
                byte_count += length.min(SAMPLE_LINE_BYTES_MAX) as u64;
            }
            // A third is left for the sample's error.
            spool.check_capacity(byte_count * factor / 3 * 2)?;
        }
        self.open_stream(&versions).await
    }

    async fn open_stream(&self, query: &str) -> Result<VersionStream<'a>> {
        let session = self.pool.acquire_session().await?;
        let lines = session.copy_lines(query).await?;
        Ok(VersionStream { lines, session })
    }

    /// The versions arrive in the order of `positions`. Without any, no session is needed.
    pub async fn fetch_versions(
        &self,
        positions: Vec<Position>,
    ) -> Result<Option<VersionStream<'a>>> {
        if positions.is_empty() {
            return Ok(None);
        }
        let mut query = select_by_position(&self.select_versions(), positions.iter().copied());
        if !positions.is_sorted() {
            let tids = format_tid_array(positions);
            query = format!(
                "SELECT t.* FROM ({query} OFFSET 0) t JOIN unnest({tids}) WITH ORDINALITY u (tid) ON t.ctid = u.tid ORDER BY u.ordinality"
            );
        }
        let session = self.pool.acquire_session().await?;
        // The planner does not know that other sessions read the table's other chunks.
        session.run_statements("SET enable_seqscan = off").await?;
        let lines = session.copy_lines(&query).await?;
        Ok(Some(VersionStream { lines, session }))
    }
}

fn format_tid_array(positions: impl IntoIterator<Item = Position>) -> String {
    let tids = join_with(
        ",",
        positions
            .into_iter()
            .map(|it| format!("\"{}\"", format_tid(it))),
    );
    format!("'{{{tids}}}'::tid[]")
}

/// Restricts `query`, which reads a table `t`, to `positions`. The compute prefetches their blocks.
pub(crate) fn select_by_position(
    query: &str,
    positions: impl IntoIterator<Item = Position>,
) -> String {
    format!(
        "{query} WHERE t.ctid = ANY ({})",
        format_tid_array(positions)
    )
}

pub(crate) fn split_line(line: &[u8]) -> Vec<&[u8]> {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    line.split(|byte| *byte == b'\t').collect()
}

impl VersionStream<'_> {
    pub async fn read_line(&mut self) -> Result<Option<Bytes>> {
        let line = self.lines.try_next().await;
        if let Some(error) = line.as_ref().err().and_then(|error| error.as_db_error())
            && [
                SqlState::CHARACTER_NOT_IN_REPERTOIRE,
                SqlState::UNTRANSLATABLE_CHARACTER,
            ]
            .contains(error.code())
        {
            return Err(refuse_reversal(format!(
                "a value that has no text in UTF-8 ({})",
                error.message()
            )));
        }
        self.session.check_result(line).await
    }
}

/// Reads the next line if there is a `position`, which that line must have.
pub(crate) async fn read_version(
    stream: &mut Option<VersionStream<'_>>,
    position: Option<Position>,
) -> Result<Option<Bytes>> {
    let Some((stream, tid)) = stream.as_mut().zip(position.map(format_tid)) else {
        return Ok(None);
    };
    match stream.read_line().await? {
        Some(line) if line.starts_with(tid.as_bytes()) => Ok(Some(line)),
        _ => Err(ErrorCode::Internal.with_message(format!(
            "the log names a row version at ctid {tid}, which the snapshot does not have"
        ))),
    }
}

pub struct VersionReader<'a, S> {
    pub spool: &'a Arc<Spool>,
    pub output: &'a Output,
    pub columns: &'a [SourceColumn],
    pub old: Source<'a, S>,
    pub new: Source<'a, S>,
}

impl<S: Snapshots> VersionReader<'_, S> {
    pub fn report_progress(&self, previous_count: u64, row_count: u64) {
        if row_count / PROGRESS_INTERVAL_ROW_COUNT > previous_count / PROGRESS_INTERVAL_ROW_COUNT {
            self.output
                .report_progress(&format!("reading {}", self.old.name), row_count);
        }
    }

    /// `id_base` is added to the ID of each change.
    pub async fn read_changes(&self, changes: &[NetChange], id_base: u64) -> Result<Changes> {
        let chunk_length = changes
            .len()
            .div_ceil(SESSION_COUNT_MAX)
            .clamp(CHUNK_ROW_COUNT_MIN, CHUNK_ROW_COUNT_MAX);
        let reads: Vec<_> = changes
            .chunks(chunk_length)
            .map(|chunk| self.read_chunk(chunk, id_base))
            .collect();
        let mut chunks = futures::stream::iter(reads).buffered(SESSION_COUNT_MAX);
        let mut all_changes = Changes::default();
        while let Some(chunk) = chunks.try_next().await? {
            let previous_count = all_changes.count_rows();
            all_changes.append_changes(chunk);
            self.report_progress(previous_count, all_changes.count_rows());
        }
        Ok(all_changes)
    }

    async fn read_chunk(&self, changes: &[NetChange], id_base: u64) -> Result<Changes> {
        let (mut old_stream, mut new_stream) = tokio::try_join!(
            self.old
                .fetch_versions(changes.iter().filter_map(|change| change.old).collect()),
            self.new
                .fetch_versions(changes.iter().filter_map(|change| change.new).collect())
        )?;
        let mut writer = ChangeWriter::new(self.spool, self.columns);
        for change in changes {
            let old = read_version(&mut old_stream, change.old).await?;
            let new = read_version(&mut new_stream, change.new).await?;
            let [old, new] = [&old, &new].map(|line| line.as_deref().map(split_line));
            writer
                .write_change(id_base + change.id, old.as_deref(), new.as_deref())
                .await?;
        }
        writer.into_changes().await
    }

    /// Takes each row before the step as deleted, or else each row after it as inserted. Their IDs
    /// count from `id_base`, except those that `move_ids` has by `ctid`.
    pub async fn read_table(
        &self,
        is_before: bool,
        id_base: u64,
        move_ids: &HashMap<Vec<u8>, u64>,
    ) -> Result<Changes> {
        let source = if is_before { &self.old } else { &self.new };
        let mut stream = source.scan_table(self.spool, |_| true).await?;
        let mut writer = ChangeWriter::new(self.spool, self.columns);
        let mut row_count = 0;
        while let Some(line) = stream.read_line().await? {
            let fields = &split_line(&line)[..];
            let (old, new) = (is_before.then_some(fields), (!is_before).then_some(fields));
            let id = move_ids
                .get(fields[0])
                .map_or(id_base + row_count, |id| *id);
            writer.write_change(id, old, new).await?;
            self.report_progress(row_count, row_count + 1);
            row_count += 1;
        }
        writer.into_changes().await
    }
}
