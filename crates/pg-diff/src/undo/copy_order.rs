//! Follows rows through an `ALTER TABLE` whose commit can have given one row the values of another.
//!
//! The log has each copy, and the writes before and after it. The copies are in the physical order of their
//! sources, but a synchronized scan may start at any of them, and the log does not say at which.
//!
//! **Invariant:** a start is used only if the values that the commit left alone exclude every other.

use super::lineage::{Absence, PositionMap, write_successor};
use super::rewrites::format_digest;
use super::versions::{format_tid, split_line};
use crate::spool::{LineWriter, Spool};
use crate::{Result, Session};
use api::ErrorCode;
use futures::TryStreamExt;
use std::collections::HashMap;
use std::sync::Arc;
use types::RelationId;
use types::changes::{Change, Position, RowChange};

/// A scan is synchronized if its table exceeds a quarter of `shared_buffers`, which are at least 1 MiB.
const UNSYNCHRONIZED_BLOCK_COUNT_MAX: u32 = 32;
/// Bounds the search for the start of a scan, which is quadratic if nearly all rows have equal values.
const COMPARISONS_PER_ROW_MAX: usize = 256;

/// A collision of these short digests can only make the start of a scan ambiguous.
#[derive(Clone, Copy)]
pub(super) struct Row {
    position: Position,
    key_digest: u32,
    unconverted_digest: u32,
}

/// Returns the rows of `table` in physical order. `names` are the columns of each digest.
pub(super) async fn read_rows(
    session: &Session,
    table: &str,
    names: [&[String]; 2],
) -> Result<Vec<Row>> {
    let parse_line = |line: &[u8]| {
        let mut fields = split_line(line).into_iter().flat_map(str::from_utf8);
        let (block, item) = fields.next()?.trim_matches(['(', ')']).split_once(',')?;
        let (block, item) = (block.parse().ok()?, item.parse().ok()?);
        let mut parse_digest = || u32::from_str_radix(fields.next()?.get(..8)?, 16).ok();
        Some(Row {
            position: Position { block, item },
            key_digest: parse_digest()?,
            unconverted_digest: parse_digest()?,
        })
    };
    let [key, unconverted] = names.map(format_digest);
    let query = format!("SELECT ctid, {key}, {unconverted} FROM ONLY {table}");
    let (mut lines, mut rows) = (session.copy_lines(&query).await?, Vec::new());
    while let Some(line) = session.check_result(lines.try_next().await).await? {
        let error = || ErrorCode::Internal.with_message("expected a ctid and two MD5 digests");
        rows.push(parse_line(&line).ok_or_else(error)?);
    }
    rows.sort_unstable_by_key(|row| row.position);
    Ok(rows)
}

/// A commit in which each rewrite of a table logged its copies. Each pair is before and after the commit.
pub(super) struct LoggedRewrite {
    pub changes: Vec<Change>,
    /// The inserts of its last rewrite.
    pub copies: Vec<Change>,
    pub files: [RelationId; 2],
    pub rows: [Vec<Row>; 2],
    /// The size of the largest file that a rewrite has read.
    pub scanned_block_count: u32,
}

/// The index in `LoggedRewrite::rows` of the row that a source or a copy belongs to.
#[derive(Clone, Copy)]
enum Link {
    Unwritten(u32),
    Updated(u32),
    /// The commit inserted the source, or removed the copy.
    Absent,
}

impl LoggedRewrite {
    fn iter_writes(&self, side: usize) -> impl Iterator<Item = [Option<Position>; 2]> {
        let changes = self.changes.iter();
        changes
            .filter(move |it| it.relation == self.files[side])
            .flat_map(|it| it.iter_rows())
            .map(|RowChange { old, new }| [old, new].map(|version| Some(version?.1)))
    }

    /// `neighbors` has the next version in the direction of the snapshot `side`.
    fn follow_version(
        &self,
        side: usize,
        version: Position,
        neighbors: &mut HashMap<Position, Option<Position>>,
    ) -> Link {
        let mut current = Some(version);
        while let Some(neighbor) = current.and_then(|it| neighbors.remove(&it)) {
            current = neighbor;
        }
        match current.map(|it| self.rows[side].binary_search_by_key(&it, |row| row.position)) {
            Some(Ok(index)) if current == Some(version) => Link::Unwritten(index as u32),
            Some(Ok(index)) => Link::Updated(index as u32),
            _ => Link::Absent,
        }
    }

    /// Returns the sources and, in the same order, their copies.
    fn link_copies(&self) -> Option<[Vec<Link>; 2]> {
        // A `TRUNCATE` after a rewrite keeps the file, and so repeats its positions.
        let mut added = Vec::from_iter(self.iter_writes(1).filter_map(|[_, new]| new));
        added.sort_unstable();
        if !added.into_iter().is_sorted_by(|left, right| left < right) {
            return None;
        }
        let list_neighbors = |side, from: usize| {
            let writes = self.iter_writes(side);
            HashMap::from_iter(writes.filter_map(|it| Some((it[from]?, it[1 - from]))))
        };
        let [removed, mut predecessors, mut successors] =
            [(0, 0), (0, 1), (1, 0)].map(|(side, from)| list_neighbors(side, from));
        let mut sources = Vec::from_iter(self.rows[0].iter().map(|row| row.position));
        sources.extend(predecessors.keys());
        sources.retain(|it| !removed.contains_key(it));
        sources.sort_unstable();
        let sources = sources.into_iter();
        let mut sources =
            Vec::from_iter(sources.map(|it| self.follow_version(0, it, &mut predecessors)));
        let copies = self.copies.iter().flat_map(|it| it.iter_rows());
        let copies = Vec::from_iter(
            copies.filter_map(|row| Some(self.follow_version(1, row.new?.1, &mut successors))),
        );
        let start_index = self.find_scan_start([&sources, &copies])?;
        sources.rotate_left(start_index);
        Some([sources, copies])
    }

    /// Returns the index of the source of the first copy, if exactly one is possible.
    fn find_scan_start(&self, links: [&[Link]; 2]) -> Option<usize> {
        let row_count = Some(links[0].len()).filter(|count| *count == links[1].len())?;
        let get_digest = |side: usize, index: usize| match links[side][index % row_count] {
            Link::Unwritten(index) => Some(self.rows[side][index as usize].unconverted_digest),
            _ => None,
        };
        let indexes = Vec::from_iter((0..row_count).filter(|it| get_digest(1, *it).is_some()));
        let may_be_synchronized = self.scanned_block_count > UNSYNCHRONIZED_BLOCK_COUNT_MAX;
        let (mut result, mut remaining_count) = (None, COMPARISONS_PER_ROW_MAX * row_count);
        // The copy that has excluded one start is the likeliest to exclude the next.
        let mut cursor = indexes.iter().cycle().peekable();
        'starts: for start_index in 0..if may_be_synchronized { row_count } else { 1 } {
            for _ in &indexes {
                remaining_count = remaining_count.checked_sub(1)?;
                let is_consistent = |index: &&usize| {
                    get_digest(0, start_index + **index)
                        .is_none_or(|digest| Some(digest) == get_digest(1, **index))
                };
                if cursor.next_if(is_consistent).is_none() {
                    continue 'starts;
                }
            }
            if result.replace(start_index).is_some() {
                return None;
            }
        }
        result
    }

    /// A row that the commit removed, or gave another key, is untraceable.
    pub async fn match_by_order(self, spool: &Arc<Spool>) -> Result<PositionMap> {
        let result = tokio::task::spawn_blocking(|| (self.link_copies(), self.rows)).await;
        let (Some([sources, copies]), [old_rows, new_rows]) =
            result.map_err(|error| ErrorCode::Internal.with_message(error))?
        else {
            return Ok(PositionMap::AllRows(Absence::Untraceable));
        };
        let (mut writer, mut is_matched) = (LineWriter::new(spool), vec![false; old_rows.len()]);
        for pair in sources.into_iter().zip(copies) {
            use Link::{Unwritten, Updated};
            let (Unwritten(old) | Updated(old), Unwritten(new) | Updated(new)) = pair else {
                continue;
            };
            let rows = [old_rows[old as usize], new_rows[new as usize]];
            if rows[0].key_digest == rows[1].key_digest {
                is_matched[old as usize] = true;
                let is_written = !matches!(pair, (Unwritten(_), Unwritten(_)));
                let [old, new] = rows.map(|row| format_tid(row.position));
                write_successor(&mut writer, [old.as_bytes(), new.as_bytes()], is_written).await?;
            }
        }
        let untraceable = Absence::Untraceable.format_tid();
        for (row, _) in old_rows.iter().zip(is_matched).filter(|it| !it.1) {
            let old = format_tid(row.position);
            write_successor(&mut writer, [old.as_bytes(), untraceable.as_bytes()], true).await?;
        }
        Ok(PositionMap::Rows(writer.into_extents().await?))
    }
}
